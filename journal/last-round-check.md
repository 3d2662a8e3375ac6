# The check of packs, quotas, cached readers and upgrades

**A record, and no decision.** It is of an earlier release.

Somebody who had written none of it read the new code against the promises, and then ran every check. [The results](reliability-at-6a5fffc.md) have their own page.

## Found by reading

The first three each have a test that failed before the cure.

| found | cure |
|---|---|
| **A compaction took an account over its quota.** It fills the tiny holes of a riddled segment, and the ledger foresaw nothing for it. | 3f395e4: it needs room for what it fills. Without room it gives way. |
| **A purge could take a file that was read every day.** An open from the cache never moved the access time, and a busy client keeps its locks for good. | 80926ce: the cache answers no open once the time is a day old. |
| **Closes stalled for 120 s** when a client reached too few object servers for a code, and the map did not say so. [A new test allowed that](power-loss.md). | 71ba902: the pack breaks up after 8 s in which others answer. The test now allows 15 s. |
| Two planted bugs no longer applied, so `plant` stopped at the first. | 35b98fb |

We found nothing wrong in the transaction that equal `rmdir`s and `chmod`s share, the quota master's rounds, a purge's watch, the emptying of packs, or the two steps of an upgrade.
One gap in the last is argued and not run: a server on an empty or old disk may take log entries before its first orders make it pledge. Rolled back just then, it would stop at an entry that it cannot decode.

## Before the freeze

3,200 new seeds passed on 35b98fb, and 1,200 on a commit just before 71ba902. All planted bugs were caught, though `overlapping-writes` missed `forget-a-writer` in 4 faults, as it later did in 18.
It [once caught that](bugs-found.md#bugs-planted), and we did not find out why it no longer does.

Of 11 runs on real processes two failed, both for [pages of different ages](readers.md#half-of-a-write). No promise forbids those, so the judge was changed, and `cached-readers` added.
That finds few stale pages: with `keep-stale-pages` planted, its own files showed 2 wrong reads in one short run and none in another, where the usual load beside them showed over 200.

## Zeros after an append

`cached-readers` then found a real one, in 669,197 calls. A loop of appends on one mount and cuts on another, under three readers, made it common. There were two causes, and it took four tries (54f9704).

| | wrong reads | rounds |
|---|---|---|
| Before | 174 | 2,013 |
| The size that an append will leave in the kernel is remembered, until any size is sent | the test still failed | |
| It is remembered until it has been seen | 13 | 7,331 |
| A write waits for a read's `stat` too | 18, none after the write had returned | 9,880 |
| So does a larger size | 0 | 9,947 |

We first took the 13 for a race within the kernel. The same loop with the cuts on the readers' own mount had none, which spoke against that.

**The cure's own test then failed once,** in a `make test` beside work of a higher priority: two readers saw zeros after the record. They had waited only a second to see the kernel take that size,
and an appender that gets no core takes longer. 28 runs on a merely busy machine passed. So we starved the appending thread alone, with `chrt --idle` on one core beside three busy loops, for 30 s.

| runs of 1,000 rounds | zeros after the record | zeros *in place of* the record |
|---|---|---|
| A reader waits a second | 2 of 13 | 0 |
| It waits 30 s, unless a smaller size may have replaced the one that it waits for | 0 of 13 | **1** |

**The last is an open bug.** A reader saw zeros for eight bytes whose append had returned, with the next append's bytes after them. We have not traced it, and do not know whether the longer wait has a part in it.
This is the seventh rule about the kernel's size, and it wants replacing, not an eighth. A cached reader should perhaps not share an inode with its mount's writers at all.

**Left.** A plain write's size is not waited for, as we could not tell it from the one before:
that needs another client's cut, and a whole read, between our reply and the writer's waking. That was not seen. `make test-kernel` passed with the cure.

## Two seeds

**2030034** had the bug of e7c3691 in a second place: an overtaken `stat` of an *open* file kept its old links too. 184fdf6 cures it.

In **4531027** a reader waited 1.45 s for a writer and passed it over, 1.13 s after a metadata server was paused. The writer had had no answer to any request since 0.34 s before that pause.
A trace of the packets showed why. A hiccup held the writer's connection up from 18,840 ms to 19,223, and its relay was paused at 19,206. So the shard heard nothing for 1.49 s, and was right.
The judge counted a hiccup that runs into a cut, but not one that runs into a pause. It now does, which can move one writer's silence up by 0.4 s at most. Somebody else checked the trace and the change.

Our own tally at first hid both, since a filter dropped their lines. The earlier seeds were counted again.
