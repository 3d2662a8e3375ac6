# The managers

**In force.** But a session's silence now [adds up across leaders](eviction.md#silence-that-outlasts-a-leader), and shards are placed by [copysets](five-replicas.md#copysets).

**Problem.** Someone must say who the servers are, give out sessions, end silent ones, and have lost
copies made again. None of that may be on the path of a file operation, and a wrong verdict is
costly: an eviction drops a job's unflushed writes, and a false "gone" copies terabytes.

## Decisions

**One record in flight.** The leader decides everything from applied state, so it needs no second,
speculative copy of it, and knows each answer before the record commits. Batching comes free:
20,000 sessions that arrive during one sync open in one record. A change of the map logs the whole
map, 36 KB with 32 + 300 servers. Deltas would be smaller, and would need an `apply` for each kind.

**Silence counts only while the leader could have heard.** Every timer starts again with a new
leader, after a gap of a second in the leader's own running, and for as long as it hears fewer than
half the servers of the role. (A session's has since been made to [add up](eviction.md#silence-that-outlasts-a-leader).) One case is left that the manager cannot see: a relay that is cut off
from the managers, but not from its clients. Waiting for *every* relay before an eviction would
settle it, but then one dead server would stop all evictions, just when writers have died with it.
So the relay tells its clients that it is out of touch, and they [go elsewhere](deputies.md).

The timers also wait while the leader's *own* heartbeat is 1.5 s late, since that comes the same way as everyone's. We learned this from
`shoal check rush` on a machine whose host took half its time: the swamped leader marked itself down. After 30 s of that it judges as before, or
a leader that could not reach its own address would never notice a death.

**A shard is published only once it has had a leader.** Three empty replicas cannot tell a new shard
from one that has lost all its disks, and starting afresh would answer ENOENT for names that exist.
So the managers say which it is. They log the *birth* before any client hears of the shard, and only
a confirmed leader gives orders, so "new" is never said of a shard that has data. Nobody can do the
same for the managers. If all three are emptied they do form a new file system, but under a new
random number, and every server that remembers the old one is refused.

**Fences settle from a copy that is held still.** "Every shard has logged the latest version" would
never be true while sessions keep ending. A new shard must log the settled fences before its birth.

**A status asks again.** From the last heartbeats it would say "healthy" for 3 s after a kill, and a
script that restarts servers one by one would take down a second. The command could probe each
server itself, but every role would need a second protocol, and the verdict would be made in two
places. Instead a status raises a number that heartbeats echo, and only echoes count. That costs two
heartbeats: 0.67 s with 335 servers, and 1.5 s if one is silent. A shard whose lead is about to be
handed back counts as a problem too, as the handover stalls changes for a lease.

**60 s until a server is gone.** A restart or a 40 s pause must move nothing. While a server is down
and not yet gone, no lead is assigned anew: Raft has already chosen, and a second change of leader
would cost a second lease.

## Placing shards

The first attempt chose each follower greedily: the least loaded server in another domain, and among
equals the one that shares fewest groups. It was exactly even for 1 to 33 servers, but with 8 one
server's two shards shared a follower, which could inherit both. A further tie-break moved the flaw
to 16 servers, and made a replacement take 7 moves instead of 6. The last seats of a greedy layout
have no choice left. So the first layout is a ring with fixed distances for each lap, which is even
and scattered by construction, and the greedy search only mends.

Mending has one rule: a replica moves if that lowers (its server is leaving, others in its domain,
its server's load). That covers loss, return, drain, growth, and a rack that comes back. Leads are
evened by chains of handovers, since the server with too few may share no shard with the one that
has too many.

## Measured

32 metadata and 300 object servers on one machine of 32 cores, with a load average of 110 to 150
from other work. Single runs.

| | |
|---|---|
| from nothing to healthy | 5.4 to 7.0 s |
| the leader when idle, planning ten times a second | 23% of a core |
| the same, planning only when something has changed | 12.5% |
| the leader's CPU in a 13 s run that opens and closes 19,200 sessions | 13.4 s |

A session was dear because of its handshake, and because it was sent the whole map. That came to
matter, and [deputies](deputies.md) now open sessions.

## Bugs

- A session that closed was also logged and counted as evicted, 2,891 of them in one such run. Its
  timer was dropped before the review that shared its record, so it looked unheard. No answer was
  wrong, but the alert would have cried wolf.
- An idle metadata server had no latency histogram until its first request. A real Prometheus, asked
  to find one on every node, showed it.
- A metadata server that was cut off from the managers alone went on leading its shards, but heard
  of no fences. As a fence settles only when every shard has it, no dead client's `flock` would have
  been freed anywhere until the link was back. Found by reading. The server cannot just give up its
  leads, since it cannot tell this from all managers being down. Its heartbeats now take a detour
  through another metadata server when the direct way is slow.
- Following the guide to the letter, a spare was started within 3 s of a server's death. The dead
  one still counted as up, so the spare brought two new shards, and one had the dead server among
  its founders and could never be born. Work went on, but the cluster was never healthy again. Now
  shards are added only when every server has echoed the map that has the newcomer in it, and a new
  shard does without a founder that is gone.

## Not done

The managers are three for good; a lost one comes back under its name, anywhere, on an empty disk.
Shards are added, and never merged. A directory that has split does not widen onto new ones.
