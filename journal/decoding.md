# Decoding in one pass

**In force.**

**Problem.** By the studies of release 0.3, decoding took 0.7 to 1.1 s for a GB, where ISA-L takes 0.11. Stored objects must read as before, so the code itself cannot change: it is `reed-solomon-simd`'s, over GF(2^16).

| option | outcome |
|---|---|
| ISA-L | Another code, over GF(2^8). Every old object would still need the old decoder. Not built. |
| Matrices by GFNI | The studies' trial: 0.08 s. It is unsafe code of our own for one kind of processor, beside the slow path. |
| **Weights from the library's decoder, applied by the library's multiplication** | Chosen. It is one path, and the library picks AVX2, SSSE3, Neon or plain code. |

Microseconds of CPU for an 8+2 object of 8 MiB, at opt-level 3, in three turns on a very busy machine:

| | before | after |
|---|---|---|
| one data fragment lost | 7,250 to 9,630 | 1,480 to 1,560, which is 0.18 s a GB |
| two lost | 9,370 to 9,680 | 3,010 to 3,090 |
| one block of 16 KiB | 660 to 760 | 13 to 17 |
| encoding and checksums, in stripes of 4 KiB | 2,900 to 3,220 | 3,190 to 3,450 |
| the same in stripes of 64 KiB (kept), in six turns | 2,890 to 3,730 | 2,640 to 3,390 |

We expected the smallest stripes to be the fastest, and they lost. Stripes gain about a tenth, which is near the noise. They also spare a buffer of 8 MiB for each object.

A large file's first object now gets its full buffer once it passes 1 MiB, and is no longer copied as it grows. That was not measured by itself.

## Not done

Each byte is still summed twice at each end, by the frame's CRC and by the writer's sums. An object server still takes two trips to a thread for each batch, between which the simulator cuts the power.
So a mount's write costs 1.4 to 1.7 s of CPU for a GB against a floor of 0.78, and the servers' 1.7 to 2.3 against 0.51.
