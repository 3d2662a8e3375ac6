# Several networks

**In force.** It brings back [the rules that name a server's addresses](site.md#several-networks), and replaces that page's choice of a network for each connection.

## The problem

In a trial of release 0.5, a client had two addresses for each server, and the first went silent. A write hung for 78 s, and the mount was evicted (figures from that study). Compute nodes also have up to four cards, of which a mount used one.

## Options

Only the last was built.

| option | verdict |
|---|---|
| The code from before release 0.5: dial the networks in order | Each connection finds the fault by its own timeout of 1.8 s, one after another, which is longer than an election's. No card but the first is used. |
| Multipath TCP | The kernel would move and spread the bytes. But each node needs its paths set up, not every kernel has it, and a first connection still needs another way. |
| `TCP_USER_TIMEOUT` of under a second | It would also end connections in a checkpoint's congestion, or to a server that has stopped reading. |
| A probe of each network by every client | 20,000 idle clients would cost the servers packets. |
| **A home network for each server, and a race when bytes go unacknowledged** | Chosen. |

The peer's kernel acknowledges bytes however busy the server is. So a connection that has had none acknowledged for 0.3 s dials the same server again, on its own network first and 0.1 s later on the others. Only if another network wins is the connection ended. For the next 5 s that network is tried last, and its other connections race after 0.1 s.
All this lies beneath `rpc`'s connections, whose owners already dial again and repeat their requests. With one network nothing is watched, and a connection is the plain socket that it was.

## Figures

`shoal-check networks` cuts each of two networks for 6 s, under a checked load on 4 metadata servers, 6 object servers and 2 mounts. These are its only three runs, with a debug build on a machine whose load was about 100. The networks were two subnets of one loopback device, so the runs show that both carry bytes, and nothing of their summed speed.

| seed | slowest call of the timed program, first network cut | second | longest stall of the checked load | errors |
|---|---|---|---|---|
| 1 | 0.54 s | 1.03 s | 1.85 s | 0 |
| 2 | 0.67 s | 0.96 s | 1.99 s | 0 |
| 3 | 0.49 s | 0.51 s | 1.46 s | 0 |

Why the checked load stalls for longer was not looked into. Only a dialer moves a connection, so a recall to an idle client waits until that client next sends.
