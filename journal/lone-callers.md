# An unbound caller as quick as a bound one

**In force.** It replaces how [a reader followed an unbound caller](crossings.md#choices).

## The problem

On 32 idle cores, release 0.5 took 5.0 s for `ls -l` of 5,000 files, and 1.6 s with the caller bound to a core. A read took 78 µs against 28. Scripts and notebooks are never bound.

The scheduler wakes a thread on an idle core if it can. A core that runs only `SCHED_IDLE` threads counts as idle, so the reader took that policy for each reply, and gave it back afterwards. We found three costs.

1. **Two changes of policy for each request** took about 5 µs of 21.
2. **Every open crossed cores.** The twins' thread did not follow an unbound caller, since it would have kept the core from counting as idle. Neither did the client's thread, which answers whatever has waited for a server.
3. **A caller that the scheduler keeps away from the reader costs two wake-ups of a halted core for each request.** With the trick switched off, a read took 70 to 81 µs, which is the idle machine's figure. So there the caller probably never stayed.

**We could not show why it did not stay.** No idle machine was at hand, and on eight idle cores of a busy one it stayed for thousands of requests. That kernel has a setting, `sched_vcpu_pack`, which Linux's own lacks, and which we guess places threads only on a lightly loaded machine. So the cure has to work either way.

## What was built

- **A follower stays `SCHED_IDLE` for the whole visit.** The twins' thread and the client's follow too, from a visit's 64th request on.
- **A slow request brings a look at the caller's core,** where only a tick of 2 ms did.
- **If six moves in a row are futile, the reader stays where it is for 50 ms, and polls for the next request** for up to 100 µs. That spares one of the two wake-ups, whatever the scheduler does.
- **The watcher frees a follower that has not worked for a tick,** and waits for no lock that a follower may hold. A thread of that policy can wait a second for a busy core.
- **If a follower waits for the core at a tick, and still does 0.4 ms later, the core counts as crowded,** for 32 ms at first and for up to 2 s. Then only the reader follows, as a batch thread, and never polls. If the caller then leaves four times, some cores are idle, and the pause ends.

## Each change by itself

Medians of seven turns in µs, with the slowest turn in brackets, for a file four names deep. Each variant had a mount of its own, and they took turns every few hundred calls.
**The machine was busy:** servers, mounts and the caller had eight virtual cores to themselves, beside a load of 60 to 100 on the others. Differences under 15% are noise.

| unbound caller | cached read | warm `stat` | warm open, read, close | cold `stat` | cold open, read, close | unlink |
|---|---|---|---|---|---|---|
| Before (8eb27889) | 20.1 (23) | 216 (248) | 429 (502) | 800 (1,086) | 1,191 (1,262) | 948 (1,146) |
| *Before, and bound* | 18.9 (22) | 208 (280) | 293 (363) | 693 (967) | 953 (1,624) | 965 (1,067) |
| Only the reader follows, as `SCHED_IDLE` | 17.7 (19) | 196 (217) | 376 (461) | 863 (1,155) | 1,047 (1,255) | 956 (1,216) |
| And the twins' thread | 15.8 (19) | 198 (238) | 271 (316) | 886 (1,068) | 816 (1,453) | 1,053 (1,343) |
| **And the client's** | 16.5 (20) | 191 (214) | 286 (354) | 742 (903) | 920 (1,076) | 891 (1,263) |
| *The same, and bound* | 17.4 (22) | 192 (254) | 289 (372) | 664 (1,010) | 842 (1,015) | 863 (1,095) |
| *Unbound, with a look only at each tick* | 17.9 (20) | 223 (229) | 297 (366) | 658 (937) | 998 (1,162) | 955 (1,120) |
| A caller that never stays, with no polling | 70.0 (94) | 799 (904) | 1,107 (1,359) | 1,354 (1,800) | 1,540 (2,606) | 1,264 (1,982) |
| **The same, with polling** | 33.7 (41) | 353 (474) | 572 (690) | 914 (1,254) | 1,232 (1,633) | 1,088 (1,533) |

The last two rows stand in for the idle machine: their followers were batch threads. So a caller that stays now takes its bound time, and **one that does not still takes twice that,** where it took four times.
To tell which holds on a machine, run `benchmarks/everyday.py` with `TASKS=small_reads`. A daemon that polls uses as much CPU as the call takes.

## A core that only seemed crowded

At eec2ec36 an unbound `rm -r` on eight otherwise idle cores moved the reader twice for each file, at about 100 µs a move. A request that had just come after a slow one had passed for a hold-up, so the reader was a batch thread, and the scheduler woke the caller elsewhere.
A test program with two threads showed the rule of this kernel. Beside a batch thread the caller left after 12 to 26% of its requests, and beside a `SCHED_IDLE` thread after 0.1 to 0.3%.

Each variant had its own mount, and ran the same three turns of `stat`, `ls -l`, reads, `rm -r` and rsync. **The machine was very busy,** so that two mounts of one build differed by a quarter in time. Only the counts tell.

| | hold-ups | moves as a batch thread |
|---|---|---|
| Only the reader's wait counts as a hold-up, and no longer another follower's | 60 | 922 |
| That, with the second look | 7 | 26 |
| That, and departures end the pause, with no second look | 28 | 52 |
| **Both** | 10 | 8 |

| µs a file, five names deep: median (slowest turn) | warm `stat` | `ls -l` | cold `stat` | cold read | cold numbered read |
|---|---|---|---|---|---|
| eec2ec36, unbound | 186 (192) | 416 (609) | 819 (827) | 1,969 (3,545) | 594 (612) |
| Both, unbound | 164 (204) | 490 (508) | 693 (787) | 1,254 (1,291) | 535 (546) |
| *Both, and bound* | 117 (163) | 422 (479) | 736 (982) | 906 (1,066) | 363 (396) |

So an unbound caller still took up to 1.5 times its bound time there. It left the reader about 1,000 times in each variant, often as a server's thread was woken on its core. A node without servers has no such threads.

**These variants all ignored a starving follower other than the reader, and that was put back.** At a load of 140 on 24 cores, a cold numbered read took 2,315 µs (3,380) with both changes against 1,615 (2,395) at eec2ec36, and an unlink 4,877 (5,259) against 3,015 (6,819).
Our guess is that the client's thread starved unnoticed. The final form, with that test and both changes, has not been timed.

## What failed, or was left

| option | outcome |
|---|---|
| The twins' and the client's threads stay `SCHED_IDLE`, and the reader changes policy for each reply as before (21de008b) | A warm open, read and close took 490 µs, against 402 before and 202 as built. The reader, as a batch thread, kept the core from counting as idle. |
| `SCHED_IDLE` followers on any core | At a load of 120 on 24 cores they starved: a cold `stat` took 1,471 µs against 526 before, and a warm open, read and close 1,107 against 531. Beside 12 spinning programs on eight cores, a cold `stat` took 2,111 (2,630) before, 2,572 (3,279) so, and 1,613 (2,223) with the test for a crowded core, in a debug build. |
| The study's trial of the same policy | It had been slower on four cores that also ran the servers. Such a core draws other threads' wake-ups. One stream of large writes on eight crowded cores may lose a tenth by that. |
| [A reader sends a lone message itself](crossings.md#fewer-wake-ups) | Not brought back. It spares one of a cold call's three wake-ups in the client. With the client's thread on the caller's core two go, and no connection changes. |
| Binding the caller | Not built. Its cores are its own to choose, and its children would inherit ours. |

A preloaded program's calls on the socket are not followed. So its cold numbered reads took 699 µs, where a plain program's took 405, in one run. A trial in which the client's thread followed there showed no gain beyond the noise of a busy machine. Its `ls -l` took 38 µs a file, where a plain one took 290 to 490.

[A lone change](lone-changes.md) has a page of its own.
