# Checking the promises from outside

**In force.**

**The problem.** The simulator runs the shipped code, but on a fake network and disk, with no kernel,
and with checks by people who know how the code works. `shoal check` was written from the promises
alone, by somebody who wrote none of the file system. That paid: every wrong answer that it found lay
between the kernel and the client, where the simulator cannot look. [The runs](fault-runs.md) and
[the bugs](bugs-found.md) have pages of their own.

## One search for names, plain rules for the rest

Porcupine's search is exponential in the calls that overlap, so it gets only what needs it: eight names
that all clients fight over, in a new directory every 4 s. Old directories are read again later and at
the end, so durability needs no check of its own. Bytes, appends, listings and locks have workloads
whose right answer can be computed: one writer for each file, a stamp in every block, a token that only
its owner moves.

A path is a series of lookups, so a call is cut into one step for each name on it that can move. A model
with whole calls as steps would call Linux itself wrong: a `chmod` may land on a file that has just been
renamed away.

**The search ran away once**, to 21 GB. A lookup step could succeed at any instant of a call that had
stalled for seconds, and was found to be the wrong choice only at the call's end; and each `ESTALE` and
`ENOSPC` stayed pending for ever. Now a lookup is checked at once against the inode number that the
client was told. The same history of a million calls then took 65 s and 2.2 GB. A search that gives up
counts as a broken promise.

## Skew cannot be allowed for

The first design for separate machines widened each call by the clocks' skew. At 2 ms, a history that
took 22 s to judge gave no verdict within 200 s and 30 GB: a client's own calls, 50 µs apart, had all
become concurrent. It was replaced (f3e42e1) by asking one machine for the time before and after each
call. That is exact, and leaves no more calls overlapping than there are threads.

## Random faults were not enough

| planted bug | 60 random faults | then |
|---|---|---|
| a restarted replica votes at once | missed | Caught by an *ambush*: one server falls behind, and of the two ahead one pauses and one loses its disk. |
| uncommitted objects are collected | missed | No writer kept its file open as long as the collector's pause. One now waits 10 s before its close. |
| a deposed leader answers reads | missed | Caught by `stale-caches`: 3,096 stale answers in 8 rounds. |
| a new leader does not wait out old leases | missed | The same: 2,432. |

Our guess for the last two was that an election takes longer than a lease, and so leaves them no window.
That was wrong: a parted leader renews leases for 0.8 s more, so the window is half a second wide in any
partition. What random faults lack is somebody to look through it. It takes a reader that still reaches
the old leader, keeps its lease fresh, is not itself blocked, and holds a lock on just what a writer on
the other side then changes. Clients that fight over names hold no locks, and wait in a fault like all
others. `stale-caches` stages all that, with the renewing and the looking in separate threads.

The additions come on top of a seed's faults, which stayed as they were. For the same reason the wider
load is a mode of its own (`--wide`). Its second run found a bug that hundreds of plain faults had not:
only a server that is being refilled installs snapshots for long enough to meet a full disk. Its counters
at first missed a planted unlock that does not commit, as the close made up for it a millisecond later.
The file now stays open until the next holder has read.

## Three promises that random faults never reach

They need a crowd, more than a minute's absence, or a million locks. Each got a scenario.

**`rush`: load alone.** It had taken dozens of machines to swamp the managers. On one, it takes pinning all three to
one core, and a process for each 32 clients, as the load generator otherwise opens only a few hundred sessions at a time. Its load and limits
were fixed, and seen to fail, before the cure had landed. One run each:

| | clients that connect | managers' elections | evictions | servers declared down |
|---|---|---|---|---|
| 5c401f6 | both jobs gave up | 1 | 32,967 | 478 |
| 02483d0 | all, in 8.2 s | 0 | 0 | 0 |

A session that is left behind needs no count of its own: the scenario waits until there are none, and by then it has been
evicted. With 2,000 clients and 60 object servers the old code passed too, so the short form in `make test` would
not have found this.

**`attrition`: replacement.** `shoal status` saying that all is well proves little, and a planted bug showed it: an heir
that threw away what it had rebuilt was *healthy*, with even shares. So the scenario has five object servers, whose code bears one loss,
and wipes a second. The first manager is lost with the first two servers, so that a bare majority has to see to them.

**`scarce-locks`.** Looking for a name that does not exist takes a lock, and needs no files. But a few clients cannot
fill a shard, since from three quarters on they give back more than they get. Each may keep 256, so it takes over 4,096
of them. The two shortages run different code, and the scenario has both. The mounts hoard too, or no recorded client would ever
have to give a lock back. Only one shard of six is filled, since each new leader starts with an empty table; that was
enough to catch both planted bugs.

**By hand.** We then tried the sentences of the documents that no test holds under faults: open files that are unlinked,
overwritten, mapped or made unreadable, through failovers and 70 s without managers; the largest offsets; setuid bits. All held
but one: a new leader knew of no writer, so a `stat` missed unflushed bytes. It now waits a lease for them. That mended kills (no stale
answer in 9 trials), but not silent deaths (some in 14 of 24), presumably since a writer takes longer than its lease to give up its relay.

## A live writer's bytes

That promise was still only tried by hand and in stories, and two wrong answers that needed no fault had hidden there. A record of whole
calls cannot judge it, so a writer's record now has the time at which each `write` returned. Every later look must count those.

It is a scenario of its own, `live-writers`, since the promise does not hold under a partition, and the other workloads were to stay as they were.
The documents let a reader give up after a lease. We did not excuse that: a miss beside a call that took a second is only filed under
`Prompt`, which fails the command but not `make test`. The first four misses were all of that kind, and all were [bugs](locks.md#judged-at-last).

At first each file had one reader, and the fixed code passed 340,000 looks. Reading the fix suggested that two readers might take the lock back
faster than a writer could use it, so a file was added that all follow. It failed within seconds. That guess was only half of it:

| with no fault, for 20 s | looks that missed |
|---|---|
| e9d2230 | 189 |
| the writer asks until it has the lock | 474 |
| nobody caches the inode during a recall | 3,460 |
| both | 0 of 39,255 |

The writer follows that file too, by an accident of the numbering. That found the read of zeros.

## Means

- **Namespaces.** A scenario runs in its own network, mount and process namespaces. Its firewall rules
  touch nothing else, and if it is killed, the kernel ends every node and mount with it.
- **Disks are tmpfs**, so that one can be made full by a remount. A slow disk is `strace` delaying its
  system calls. Freezing a loop device would be truer, but a harness that died meanwhile would leave
  processes that nothing can kill.
- **Calls are written down before they are made**, so a killed client's last calls are known.

## Where the harness was wrong

Each repair was checked by somebody else, but for the last, which changes no check.

- It excused a background job that could not connect, at any time. A client tries for 60 s, and no fault
  takes the managers away for so long, so the excuse is gone.
- The storm's victim was struck when the servers said that a fiftieth of the creates were done. Once
  creates got faster, that answer could come after half of them, and the run rightly called itself no test.
  The harness now watches the bytes that the servers log. Watching the victim's alone struck during the
  split in five runs of eight, which is a different and easier case, so that is now checked for too.
- It forbade `ENOSPC` to the background checkpoints, which a full disk is documented to give. The first
  replacement matched refusals to missing files by count; its review showed that a lost file could
  hide there. It now matches them rank by rank.
- A revived client made a second directory of a name that had moved, and the judge saw it doubled.
- A server that was restarting in place was taken for dead, and had its disk emptied under it.
- A paused client was reported as crashed. The shell that had started the run had exited, and the
  stopped process got `SIGHUP`, as a stopped `sleep` then did too.

## A count that depended on one second

The test of twenty creates in flight holds them with a deaf client's lease, and failed on a starved machine. With 24 clusters on four cores
it counted 0 or 2 where it wants 1: it can look too late, and a resent create counts twice. Holding the creates by a stuck disk would need
`strace` on every server, which we feared would bring elections, and counting in the mount would need a gauge that it lacks. We built neither.
The test now discards a trial with a resend, and takes the best of up to ten. It fails if only 19 may be in flight, but could miss
a serialisation that comes and goes. So a trial that fails is now repeated only if the kernel's account shows that the nodes waited for a CPU.
