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

## What a tester tried

A model that had written none of this put three server hosts and two clients into network namespaces, joined by two bridges, and configured them by `shoal init`. The load wrote files of 4 KiB to 6 MiB on one mount, compared them on the other, and raised a counter under a lock from both. The machine was busy.

| fault | slowest call |
|---|---|
| None. The two cards carried 79 and 87 MiB. | 0.6 s |
| Either network silent | 1.5 s |
| One card of a client or of a server down, or silent | 1.3 s |
| One network drops packets of over 600 bytes, unless they are offloaded | 3.7 s |
| Either network silent after 20 idle seconds, with unsaved writes and a waiter for a lock | 0.7 s |
| Suffixes, a fallback network and TLS, with each network silent and a card down | 1.7 s, and 2.3 s for a contended lock during one return, when the machine was overloaded |

No call failed, no byte or step was lost, and nobody was evicted. Both cards were in use again 16 s after each fault. A host's servers also restarted while its second address was missing.
`shoal status` does not name a silent network: only the nodes' logs do. Just after a cut, `status --wait 0` twice found a replica behind.
