# Fewer packets

**In force:** longer lingers among many peers, replies gathered by session, and lookups as datagrams. [Flow control](../docs/design/flow-control.md) describes them.

**The problem.** At full scale [a server's network costs more than Shoal does](where-the-time-goes.md#after-the-first-redesigns-fe86f939). We took that to be all by the packet.

## A checkpoint's packets

**The question for separate machines:** which connections carry a checkpoint's packets, and what does the close gain from each way of gathering them? One machine cannot tell. Its packets cost a tenth as much, and it has the cores for 7 peers of a server, not for 31.
Packets between servers grow with the number of peers, so a smaller cluster would hide them too. This took the full scale, once.

One build had switches (dc196f5e), which changed every 15 s during 22 checkpoints of mounts with Fortran's calls. The echo took 0.47 to 1.04 s. The table leaves out rounds during which the switches changed.
Packets and CPU are the median server's in one round. Writes are its own, to clients and to other relays.

| | slowest close, s | packets, thousands | writes to clients | to relays | the machine's CPU, s |
|---|---|---|---|---|---|
| As it was | 3.24, 2.65, 3.13 | 63 to 66 | 11,500 to 12,700 | 5,000 to 5,800 | 5.5 to 6.3 |
| A client holds requests while unanswered, and its replies wait for each other | 2.74, 2.86, 2.83 | 57 to 62 | 9,000 to 10,400 | 4,600 to 6,400 | 5.5 to 5.9 |
| Lingers between relays four times as long | 2.47, 3.32 | 54 to 58 | 10,600 to 10,900 | 4,000 to 4,600 | 5.6 to 6.4 |
| One packet in 10 ms on Raft's links, and in 20 ms on `Control` | 3.87, 2.69, 3.46 | 62 to 67 | 11,800 to 13,100 | 5,000 to 6,400 | 5.6 to 6.8 |
| **All three** | 3.07, 2.48, 2.75 | **49 to 57** | 9,600 to 10,500 | 2,600 to 2,900 | **5.2 to 5.8** |
| That, and no credit | 2.88, 2.55, 2.93, 3.99 | 44 to 51 | 7,000 to 8,400 | 2,500 to 4,200 | 5.1 to 6.6 |

**Our guess was wrong: a fifth fewer packets save a tenth of the CPU, and the close cannot be told from its noise.** In a burst a packet costs about 28 µs, and not the 75 of a lone one, as nobody has to be woken for it.
So of a server's 5.5 s, packets take about 1.8, the bytes in the network 1.3, and Shoal 2.6. Starved machines set the close.

We kept the two changes that are a few lines each: the longer lingers, and the replies that wait. The client's holding was not timed apart from those replies. It could cost a quick cluster a round trip, so it is left out.
Pacing Raft's links gained nothing. Without credit the median create was later and the close no earlier, and [thin links need it](credit.md).

## Lookups as datagrams

Analysis alone sent a server 17,000 packets a second for 4,900 requests. A client asks each server only two or three times a second, so TCP acknowledges each answer in a packet of its own.

- **Gathering at the relay** would avoid that. By arithmetic it halves the packets only with ticks of 20 ms at the client and between servers, which makes a lookup take 60 ms.
- **Datagrams with no connection** would also spare the handshakes. But keys, revocation, TLS, recalls and long answers would each need a second way. So a datagram goes beside a connection, which keeps all of those.

**The question for separate machines:** what do datagrams save a server whose packets are dear? A server's share of the analysis is the same on eight servers, so this took eight, and eight machines of clients.
Each build ran once, with four checkpoints. The cells are of three quiet stretches of 2 s, as the mean of the machines.

| analysis alone | eec2ec36 | with datagrams |
|---|---|---|
| A server's packets a second | 14,300 to 14,900 | 10,800 to 11,400 |
| Its machine's cores | 1.23 to 1.26 | **1.06 to 1.10** |
| Of those, Shoal's | 0.39 to 0.43 | 0.42 to 0.46 |
| A machine of clients, cores | 1.42 to 1.44 | 1.27 to 1.35 |
| The closes beside it, s | 2.41, 1.86, 2.39, 2.65 | 2.66, 1.95, 2.62, 2.76 |
| Analysis's p99 during them, ms | 552, 210, 408, 411 | 875, 382, 654, 522 |

**The machine saves an eighth, and Shoal's own process nothing.** The closes and the p99 were worse, in a run whose hosts withheld up to twice as much from the worst server. So no gain in the close is shown.
We kept them for the starved server, which sets the close: with two cores left, it has 0.9 for the checkpoint where it had 0.75. [That did not hold](#beside-a-starved-server).

What remains in Shoal is flat. On the gathering thread the kernel takes a quarter, the tree of cache locks 9%, and the recent rows 5%. Nothing else has over 4%.

At full scale, on other machines than before, analysis alone then took 12,000 to 13,000 packets a second and 1.4 cores of a server with two leads, where it had taken 17,000 and 1.65. Beside a checkpoint two thirds of the gathering thread's work was gone: lookups were backed up, or had gone back to TCP.
That build sent a lookup again after a fixed 250 ms, which doubles the lookups of a server that is further behind. The wait now follows the server's answers. That has not run on separate machines.

### Beside a starved server

**The question for separate machines:** do datagrams help the starved server, or did they worsen analysis's p99 at full scale? Eight servers can tell, if a program of higher priority takes 55% of one server's cores throughout.
One build (62353e07) runs with and without datagrams, in turn. Without, the servers' UDP port is taken before they start.

Release 0.5 ran once between them. Our limit cut it off in its fourth round, so it has no p99. There was no deletion, and the echo took 0.41 to 0.86 s.

| | slowest close of each round, s | median | analysis's p99 during them, s |
|---|---|---|---|
| With datagrams | 4.03, 2.86, 2.88, 3.62; 3.23, 2.63, 2.94, 3.69 | 3.09 | 0.4 to 2.8 |
| Without | 3.28, 3.05, 2.57, 2.83; 3.17, 2.75, 3.66, 3.61 | 3.11 | 0.4 to 2.2 |
| Release 0.5 | 9.1, 8.8, 9.4 | 9.1 | |

**Datagrams change neither the close nor the p99 here, so our reason for keeping them was wrong.** Their gain is in CPU alone. Against release 0.5 the whole build has a third of the time in this case, which has one starved server where the full scale had six.
