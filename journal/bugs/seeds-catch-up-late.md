# A few of Raft's seeds take over a minute to catch up

Rank 4. Breaks P62. Open.

**How it showed.** [Four of 4,800 seeds](../rejoin.md) of `ambush.rs` took 63 to 73 s, on older code.

**Cause.** Those that were traced sent tables of thousands of lines in pieces of 512 bytes over a lossy link. A server's pieces have 1 MiB.

**Trial.** Seeds 0 to 599 pass on release 0.5. That is too few to call it gone.

**Fix.** None was built.
