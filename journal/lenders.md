# Hot fragments spread themselves

**In force.**

**Problem.** One process served each fragment of a file that a whole job reads. By the studies of release 0.3, the busiest of 120 servers sent 12 times the mean, and a launch at full scale would take 135 s.

## Options

| option | outcome |
|---|---|
| More stored copies of hot files | Needs a setting or a commit, and somebody to take the copies away again. Not built. |
| Readers decode from any eight fragments | Spreads over 10 servers in place of 8. Not built. |
| The owner sends reader N to lender √N | The studies' trial: 1.8 times the mean. Late lenders get the most, and fragments' lenders overlap by chance. |
| **Lenders take equal turns, and are dealt out to the fragments** | Chosen. |

Heat is counted in bytes, and a lender copies the whole fragment. So a mapped program's faults count as its reads would, whatever their ranges.

## Figures

1,000 clients read one file from 120 servers with links of 400 Mbit/s. One run each, at load averages of 110 to 250 on 32 cores, so times mean nothing. All clients got the same bytes.

| file of 2 MiB | busiest server, times the mean | bytes sent, times those read |
|---|---|---|
| a reader gives its lender 3 s, and the owner is blamed for the wait | 3.9 | 1.69 |
| a lender is slow only by comparison with other servers (kept) | 1.6 | 1.38 |

The fixed time was the storm of [slow-servers.md](slow-servers.md) again: a crowd that was slow because it was a crowd went back to the owners. Of the remaining 0.38, the lenders' copies explain about 0.02.
Our guess for the rest is hedged reads by clients that have no history yet, and wait for their first connections.

`shoal bench launch` with 150 clients on 42 servers gave 2.05 times the mean, and 1.28 times the bytes. With one of those servers killed and another stopped, all 150 clients still read the right bytes.

For a file of 24 KiB the busiest server sent 13 times the mean, which was 3 MB: its owner sends each of 117 lenders a copy. Lenders that fetch from each other would cure that, and were not built.

## Costs

A hot read takes one more round trip and often one more connection, and the owner still answers every reader with a referral. A large hot file, whose objects already cover all servers, is copied for no gain, which adds up to a quarter to its traffic.
An 8+2 object needs 26 servers before each fragment has two lenders. With fewer, its owners serve it.

## An independent check

- A lender that has the copy refuses a borrower with no capability, another file's or another session's. It gives nothing for a part that is dressed up as a pack, or has another length or group. This is now a test.
- The story of the crowd is now also told of an object in a code of 2+2.
- On 12 real servers, 160 ranks on 40 clients verified every byte: at level 3 with half of the object servers on release 0.3, at level 4, and three times while servers were stopped and restarted. The busiest server sent 6.0 times the mean at level 3, and 1.6 at level 4.
- `shoal bench launch` overstates its traffic if a server is silent at its start, since it then counts all that the server has ever sent.

Not tried: more silent lenders than a client may count as slow, and rot under a crowd.
