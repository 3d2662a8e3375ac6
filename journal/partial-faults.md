# Links that half work

**In force.**

## The problem

From the customer's measurements of c160246:

| fault | what happened |
|---|---|
| Two metadata servers cannot reach each other | `mkdir`, `rename` and listings stalled for over 120 s, and gave `ETIMEDOUT` |
| One loses packets of over 1,500 bytes | All 12 kinds of call stalled, for up to 129 s |
| The leading manager cannot reach the object servers | Writes stalled for 66 s of a 70 s cut |

In each, every heartbeat that decides something still got through. We had made sure of that: heartbeats
are small, and have a thread and connections of their own, so that load causes no election ([starving](starving.md)).

We began with the simulator. Its network learned to drop large packets and a share of all, with TCP's
doubling timeouts, and a family of seeds draws one fault that lasts 45 s. Of the first 80 seeds, 8 had a call that took
over 15 s, all from links between metadata servers, and in 37 more the status did not name the servers.

## The options

Only the last was built. The others were judged by reading the code.

| option | why not, or why |
|---|---|
| Route around a bad link, through a third server | Every kind of hop needs a detour and a way back, and each server a table of who reaches whom. It does nothing for a server that loses large packets on all its links, nor for a slow one, so a second mechanism would be needed anyway. |
| A leader steps down when its entries are not committed | It catches large packets and nothing else. In a cut between two leaders both commit well. |
| Make heartbeats large | Every loss then costs an election, and a sick server comes and goes. One link is still not seen. |
| Judge by real requests alone | They wait for locks and for other shards, so their times blame the wrong server. And a server that has been relieved of its work gives no evidence that it is well again. |
| **Probe links with something like work, and stand down one end of each bad one** | Only leaders and relays need to reach everyone. A follower needs only its leader, and a quorum can do without it. So a cut link, a wrong MTU, loss and a slow link are one case, and the path of a request does not change. |

The price is that one cut link takes a whole server's leads and clients: a 32nd of the capacity.

Choosing the ends is a vertex cover, and greed gives the answer that a person would: a server with many bad links is
blamed before its peers. All hysteresis is in the probers, so the managers keep no timer, and a new leader has nothing to
relearn. A limit of a third keeps trouble that is everyone's from moving anything.

## What was not obvious

- **The sick server cannot be told.** The news is on the map, and the map is a large packet. So what matters is what
  the *others* know: followers say in their echoes that the leader is stood down, voters put off its candidacy, and relays
  tell its relay in a message of a few bytes.
- **One follower's word is not enough.** Its map may be old, or it may be the sick one. It takes the leader's own word or a quorum's.
- **A handover needs the successor to have every entry,** which is just what a link without large packets prevents. It fails after a
  second, the leader steps down, and the other two elect. That needed no new code, only not to insist on a successor that is caught up.
- **The managers cannot stand their own leader down through the log.** Each goes by its own probes. One that suspects all of a role blames
  itself, which covers a leader cut off from all metadata servers, through which every detour leads.
- **Object servers are not stood down.** Each client already judges them by its own transfers ([slow servers](slow-servers.md)), which also
  covers its own links to them. They only lacked the detour for heartbeats that metadata servers had.

## Wrong guesses

- The first rule compared a probe with the *median* of its role. With 30% loss between one server and all object servers half of all probes are
  slow, the median with them, and the status named nobody (2 seeds of 200). The lower quartile cured those, but not loss in both directions (1 seed of 600).
  Going lower still would make suspects under uneven load. The server cannot tell, but each of the others can, so links between roles are now probed from both ends.
- The first test for a suspect was six late probes of the last ten. Loss of 30% in one direction seldom gives that: one seed in about 800 had it unnamed after
  15 s, and on real processes it took 16 s to stand one end of such a link down. A longer window would also fill by chance under load, on one of a thousand links. A cumulative sum is the
  standard test between two rates, and is one counter. Its weights are those for telling 30% late from 5%; the 5% is a guess.
- We took a disk that returns errors to be handled already, as a stalled one. It was, while it lasted. But on real processes the server was still
  "catching up" three minutes after its disk was well: after any failed write but for lack of space, RocksDB refuses all writes until it is
  opened again. The simulator has no RocksDB, and could not have found it.
- The first cure waited for the disk, and then restarted. But a leader's thread that waits is spoken for by the heartbeat thread, for 10 s, and
  one run had a stall of 12.7 s. In the next, raft-engine panicked at a failed sync. So now any such failure restarts the server at once, and it waits for its disk before it listens.
- The simulator's new client at first ran the whole workload. With eight changes stalled at once, the search for a linearization took over a minute
  in some seeds. It now only mounts, and about one seed in 300 is still that slow.

## Figures

On one machine, which was busy with other work. The longest stall of any call, with no errors:

| fault | c160246, from the customer's measurements | now |
|---|---|---|
| A cut between two metadata servers, for 130 s | over 120 s | 4.5 s |
| No large packets at one of them, for 130 s | 129 s | 4.5 s |
| Each manager in turn cut off from the object servers, for 70 s | 66 s | 0.8 s |

Three of the 4.5 s are the six late probes. In 21 drawn faults on real processes the longest stall was 8.3 s, and the status named the
servers within 12 s. Four checkpoints of 3,000 clients on 8 metadata servers, with 100 threads waiting for 32 cores, had nobody stood down.

## For slow servers

A probe waits for the same link and the same threads as requests, so a thin link or a starved process should make a suspect in the same way.
That is not measured. A probe touches no disk: a slow one needs its sync times compared with its peers', and then joins the same set on the map.
Three seconds to suspect is also longer than a checkpoint. [The sequel](slow-metadata-servers.md) takes this up.
