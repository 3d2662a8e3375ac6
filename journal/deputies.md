# A crowd opens its sessions at the metadata servers

**In force.**

**The problem.** Load alone must never cause an election or an eviction. Yet at full scale, with 300 object
servers, 19,200 clients never got as far as the barrier. The three managers shared a machine of 2 cores, and
once it was saturated three things kept it so:

- Each opener was sent the whole map, of 40 KB. One that heard nothing for 1.8 s dialled again, and may have left
  a session behind, to be evicted later. The managers once counted 62,421.
- While no manager led, every opener asked all three, every second.
- Relays lost touch with the managers, so every *open* session turned to them too, with three more connections.

## Tuning did not cure it

On the virtual machines, at 8239d56, one run each:

| | packets into that machine each second | outcome |
|---|---|---|
| as it was | 53,000 to 65,000 | no end to it; an earlier run logged 14,863 evictions |
| 15 s of patience after a first try (43638bc, removed in 03d5b60) | 47,000 to 66,000 | no end within 40 s; elections |
| sessions never turn to the managers | 29,000 to 36,000 | the job failed; 35 evictions |
| both | 17,000 to 33,000, for 40 s | it ended, with 5 more elections and no eviction |
| as it was, the managers on 8 cores | | no error or election; 187 evictions, presumably of sessions left behind |

## The design

A client's file names only the managers, so one connection to them is the least that it can cost. We made
that all it costs.

**Any manager says who the metadata servers are**, from whatever state it has, in one small answer. Nobody
waits at a manager or polls one. **A metadata server, the deputy, does the rest**: it opens and closes sessions
in batches, with one call under way, and hands out the map. `statfs` goes the same way.

| not built | why |
|---|---|
| The leader opens the session, and only the map comes from a relay | Openers would still wait on the managers, and poll them during an election, which is when they can least afford it. |
| Openings ride on the relays' heartbeats | Not one more message, but every mount and command would wait up to 250 ms. |
| Metadata servers' addresses in the client's file | No connection to a manager at all, but the file would go stale as servers are replaced. |

The price: a mount now needs a metadata server as well as the managers, and so does a clean unmount.

**A bug that a fault run found.** With three of four metadata servers cut off from the managers, the cluster stayed
healthy, since their heartbeats take a detour. But their batches did not, so openings took up to 52 s, and some failed.
Both now share one way to the managers (`session::uplink`).

**A repeat gets the same session**, by a nonce. In the leader's memory alone it would have left sessions behind
at each failover, so it is logged. It is the last field of its record and row, and older disks are still read.

**Sessions stay put when the managers are away.** A relay could not tell "I am cut off" from "they are gone", and
only in the first case are its sessions in danger. But the managers evict nobody while they hear fewer than half
the relays. So unanswered relays tell each other, and a majority of them is as good as an answer (`relay::touch`).
Sessions of a minority move to other relays. We first had them wait out the 10 s that a new relay is given, and a
test found them at the managers instead; now they may move three times in a row.

## Measured

`benchmarks/mount-storm.sh`: 8 metadata and 300 object servers, and the three managers on one core beside some busy
loops. 19,200 clients in 600 processes open their sessions at once, make a file each, and close. Dials are SYNs,
repeats included. Single runs, on a shared machine at a load average of 14 to 150.

| | busy loops | whole run, s | managers' CPU, s | dials | MiB sent | elections | evictions | servers marked down |
|---|---|---|---|---|---|---|---|---|
| before (5c401f6) | 2 | failed at 62 | 35.4 | 615,779 | 635 | 6 | 16,911 | 389 |
| deputies (0353004) | 2 | 12 | 5.8 | 38,624 | 14 | 0 | 0 | 0 |
| | 5 | 27 and 29 | 8.9 | 117,070 and 97,738 | 122 and 195 | 0 | 0 | 71 and 228 |
| | 8 | failed | | | | | | |
| and one accept in each round of the runtime | 5 | 23 | 7.5 | 85,235 | 18 | 0 | | 0 |
| or a **turnstile** (773270b) | 2 | 13 | 5.6 | 35,076 | 15 | 0 | 0 | 0 |
| | 5 | 21 | 6.5 | 50,347 | 18 | 0 | | 0 |
| | 8 | 35 | 8.3 | 73,182 | 100 | 0 | 0 | 21 |
| and the detour for batches (5030014) | 2 | 13 | 6.4 | 37,622 | 15 | 0 | 0 | 0 |
| | 5 | 26 | 8.2 | 67,867 | 19 | 0 | 0 | 0 |

A blank under evictions is a run that did not wait for them.

**Cheap was not enough.** With five loops, heartbeats queued behind thousands of handshakes, servers were marked
down, and each change of the map went to 311 servers. Accepting slowly cured that, but leaves the line in the kernel,
where a server that redials stands behind every client, and so do clients that have long hung up. The turnstile
(`rpc::turnstile`) accepts at once, reads who is there, and lets one client on in each round of the runtime. It has no
rate to tune.

With all 19,200 sessions open, and counting from the fault until all had closed:

| | busy loops | dials | MiB sent | evictions | servers marked down |
|---|---|---|---|---|---|
| two managers paused for 20 s, before | 0 | 185,307 | 279 | 0 | 36 |
| the same, after | 2 | 5,963 | 6 | 0 | 0 |
| all 8 metadata servers paused for 40 s, after | 2 | 216,651 | 188 | 0, and no election | 8 |

`sim/src/crowd.rs` counts the same things exactly: one connection to a manager in a session's life, through an
outage of the managers, and no session left behind when the answers are lost and then the leader.

**On the virtual machines** (3e18e83, one run), with the managers on 2 cores as before, 19,200 clients and 300 object
servers opened, wrote 68 KiB a rank and left, with no eviction, no election of a manager and no server marked down.
Two shards did hold one, on machines that ran every role at once ([performance-runs.md](performance-runs.md)).

## Two faults that a review found

Both were real, and `relay/tests/routing/managers.rs` shows each in simulated time.

- A new leader of the managers cannot tell the space until it has heard every object server. A `statfs` then held up
  its deputy's openings for 2.9 s, since they shared a line. It now has its own.
- A session that turned to the managers hung up after 1.8 s, and so lost its place at their turnstile. Behind a line of
  6 s it was *never* heard, and would have been evicted. It now waits 15 s, and meanwhile tries the next manager every 5 s.

## Left

- When *no* relay answers, all sessions still go to the managers, as the last row shows. They must: the managers may be
  hearing relays that these clients cannot reach.
- With eight loops, servers were marked down for a moment. The heartbeats of 300 servers alone then take most of what the
  leader gets.
