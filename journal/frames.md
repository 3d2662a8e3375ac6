# A checksum on every frame

**In force.**

**The problem.** We had trusted TCP's checksum, and whatever lies between a buffer and the wire. From the
customer's measurements of c160246: with one bit flipped in a send, 6 of 6 small files were stored wrong, and after flips
between servers 3 of 6 differed from replica to replica. Only fragments had checksums of their own.

| option | verdict |
|---|---|
| TLS everywhere | It would do, but it is optional for its cost, and the handshake's first messages are outside it. |
| A checksum on inline data, as on fragments | It cures the case. A flipped mode, name or log index is as bad. |
| One checksum behind each frame | A flipped length has the reader wait for up to 20 MiB that never come, while holding its lane's memory. |
| **A header with two checksums: the contents', and its own** | Built (8b163d6). Eight more bytes a frame. |
| Ask for the bad frame again | Not built. Every sender already survives a lost connection, so a mismatch just ends it. |

**Which checksum.** xxh3 was the guess, as fragments use it. But our build has it for plain x86-64, while `crc32fast` picks
its instructions when it runs. Nanoseconds, best of nine, with the bytes in cache, on a CPU with `vpclmulqdq`:

| bytes | 8 | 100 | 4,096 | 1 MiB |
|---|---|---|---|---|
| xxh3 | 2 | 7 | 224 | 51,600 |
| CRC-32 | 6 | 13 | 59 | 16,300 |

That is 16 ms of CPU for each GB at each end, and more on older CPUs. Two CRCs can also be joined, in about 0.1 µs, so a payload
is summed before the outbox's lock is taken. The effect on a whole cluster's bandwidth was not measured.

**The handshake.** Its proofs already caught any flip, but as "a wrong key", "another cluster" or "another version".
Those are final: a mount that hears one gives up. So each message now ends with a CRC, inside the form that is fixed for all versions. The
CRC is seeded with the version, which tells a flipped version from a real one. A name that is wrong in one byte of five counts as corruption.

**Checked** by flipping, one at a time, every bit that a call sends or gets, and a sample of those of a large frame and under TLS. Each fails the
call in a way that is tried again. The first run under TLS counted only 421 of 988 flips: a bad record that arrives with the dialer's proof
fails the *handshake's* read, which did not count it. What is still not counted is a length that has grown, of a handshake's message or a TLS record,
and damage within TLS's own handshake. Those may cost a timeout.
