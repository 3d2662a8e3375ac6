# Relays: how a request finds its shard

**In force in part.** Requests still go by relays, which repeat them and [linger longer](packets.md). Their pacing of data gave way to [credit](credit.md).

**Problem.** A client's 21 creates go to about 16 of 32 servers. Sent directly, a checkpoint is
300,000 packets each way, and a server answers about 25,000 a second (from the customer's notes, not
measured here). Every client also needs 32 connections, and every server 20,000.

## Relay or direct

Both are built, since "direct" is only a relay that happens to lead; `route` in a client's
configuration chooses. 16 metadata servers on tmpfs, on a shared 32-core machine at a load average of
85 to 90; two runs of each, alternated. The counts are sound and the times are noisy.

`shoal bench checkpoint --clients 2000 --ranks 42000 --bytes 0 --rounds 5`:

| route | slowest create, median round, s | server CPU for a create, µs | TCP segments for a rank* |
|---|---|---|---|
| `direct` | 0.58, 0.50 | 130, 131 | 8.6, 8.1 |
| `relay` | 0.41, 0.33 | 109, 98 | 3.9, 3.7 |
| `auto` | 0.37, 0.32 | 95, 98 | 3.7, 3.4 |

\* All of the run: connecting, Raft, reading back, and bare acknowledgements.

`shoal bench ops --clients 1 --ranks 1 --count 1500 --creates-only`, median latency:

| `direct` | `relay` | `auto` |
|---|---|---|
| 0.74, 0.66 ms | 0.85, 0.79 ms | 0.74, 0.75 ms |

So bursts want the relay and single requests want the leader, and `auto` is the default. On separate
machines the first full-scale runs agreed: 1.4 to 1.8 s to the slowest create of 4 KiB files through
relays, and 2.7 s directly.

**Wrong guess:** `auto` at first went direct after 16 round trips to *one server* in 2 s. An analysis
client makes 100 requests a second but only 3 to each server, so it never qualified, and paid two
hops for each. Steadiness is now judged for the session, and a burst is told by its shape.

## A backlog goes by the relay

Saturated throughput grew badly with the number of servers, and we had blamed uneven machines alone. Counting packets
showed 1.8 each way for every create. A client with 50 ranks in a closed loop is steady, and each answer ends its "burst", so it
sent every create straight to its leader. No server then had enough of one client's calls to gather the replies. Now a client with 8 calls open
whose answers take 20 ms stays with its relay. On virtual machines of 4 cores, one run each:

| | 4 servers, creates a second | 16 servers | packets into a server each second, at 16 |
|---|---|---|---|
| before | 164,000 | 451,000 | 42,000 to 55,000 |
| before, lingering four times as long between servers | | 425,000 | 42,000 to 53,000 |
| **by the relay** | 229,000 | 636,000; again, 657,000 | 10,500 to 11,000 |
| by the relay, lingering three times as long | | 642,000 | 9,000 to 9,600 |

It raised both ends, so the share of linear stayed at about 70%. Longer runs an hour later were a tenth lower at both.

## The relay repeats, not the client

The plan was for a relay to tell its clients of a new leader, and for them to send again: 20,000
notices and 20,000 packets back, at the worst moment. But the relay already has each request. It
keeps it until the reply, and repeats it to a new leader, or over a mended link, in a few packets.
Only the clients of the dead server itself have anything to do.

**A bug, found by reading and then shown by a test:** a leader answered by way of the relay that had
sent a request last. If that was a relay which the client had already left, the client waited out its
whole timer. A leader now answers every relay that asked.

## Lingering

Nothing waits while a server has under 128 requests under way. Above that a message waits 2 µs for
each, from 1 to 10 ms, and a lone request about 1 ms at a hop.

- **Wrong at first:** a client's replies were gathered while it had *any* request outstanding. A mount
  creates one file at a time while its closes are pending, and would have paid the linger on each
  create. Replies now wait only for those that came in the same read.
- **A lane of their own did not put creates ahead of commits.** On separate machines, creates took
  0.7 s with empty files and about 1.5 s with 4 KiB, because what the two share is CPU. So while 32 or
  more bursts are open, a relay keeps all but 32 large requests in line, for 1.5 s at most. It
  counts bursts and not requests, so that a few clients deleting old checkpoints do not slow every close.
  That was later replaced by [holding the data in the clients](invitations.md).

- **A client with many requests under way** gets its replies a little later, together, even if they came
  apart. In a closed loop its bursts otherwise crumble into single packets. On 6 servers: 220,000 creates
  a second against 193,000, one run each, which is within the noise.

## Overload

`shoal bench checkpoint --clients 19200 --ranks 403200 --bytes 4096 --rounds 2` on 8 metadata servers
on tmpfs, on the same machine at a load average of 70 to 105: four times the design's load for each
server, with creates taking 6 to 13 s. In three runs there was no error and no election, and the
servers' logs showed two things.

- **567 evictions in the first run, all false.** A manager forgot a closing session's last heartbeat,
  and in the same turn found it silent. Nobody was harmed, but the alert would have fired. Since the
  fix, two runs have had none.
- **Load fed itself a little.** Clients repeated after 2.5 to 7.5 s without an answer, which such a
  load exceeds: 2.53 messages for each rank in the first round. That timer had two jobs. One was to
  notice a relay that is cut off from a leader, which the relay can see for itself, and now says
  within about 4 s. What is left waits 5 to 15 s: 2.17 to 2.21 messages.

In the last run a shard's queue filled while a directory waited to split, and about 130,000 small
requests were refused and sent again (counted in one session in twenty). Each drew its own pause, so
one packet came back as 21. A session now has one skew for all its pauses.
