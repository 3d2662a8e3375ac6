# Leads

Each of these was only read, or seen once. None has a test yet. Each wants a reproduction and then a cure, or the evidence that it is no bug.

## In the fixes of release 0.3

- Seed 7000019 once had a truncation answer `ENOSPC`, on a build that has since changed.
- The simulator's judge takes an append for one step from its open to its close. It once found no order where readers had passed over an appender that was cut off, which is allowed.

## From the reviews of ff69997

- With one metadata server gone and two others restarted, calls wait until it returns. A stall of 15.3 s under [losses of power](power-loss.md) is unexplained.
- `shoal status` does not name a client's bad link. `drain --wait` may wait for ever.
- [A bad table that was copied](divergence.md) outvotes the sound third. [An evicted holder's late change](eviction.md) is barred only for the next holder's node.
- A listing's snapshots are bounded in number, not in bytes. Memory still rose at the end of [the soak](soak.md).
- A lost table beside an old disk, with the third member far behind, waits for good.
- `fsync` through a writable descriptor, and another mount's writes. io_uring's close of a registered descriptor.
- [A reader passes over a live writer whose relay has died](write-locks.md). [An `open` beside another client's close](second-reading.md) may keep the older version.

## No bugs

- **A copy out of a mapping that matches no single write** ([seed 120](../docs/results/reliability.md)). A copy is many loads, and a page may change between two. P39 promises a whole write only to a descriptor, and P33 and P66 are about bytes that nobody wrote.
  Beside a writer, 40 of 178,839 such copies were torn on the local disk and 10 of 459,236 on Shoal. Every byte of each was some write's.
- **`moved.rs` held a mount's one turn while it waited for a user's threads.** That was so by reading, and was not staged. Each user now has a turn of their own.
