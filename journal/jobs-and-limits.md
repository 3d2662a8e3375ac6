# Jobs' figures, and a brake

**In force.**

## The problem

A trial of release 0.5 as a centre's administrator found that a job which read 530 MiB/s came last in `shoal top`, with 9 requests a second beside another's 922 (figures from that study). Reads go straight to the object servers and name no job. Nothing could slow a job but cancelling it.

The cure had to cost a checkpoint's metadata servers nothing that could be measured. Only the chosen design was built. The others were judged on paper.

## Where to add up

| option | verdict |
|---|---|
| Name the job in each request to an object server | It adds bytes to every transfer, and gives no place to delay a call that the cache answers. |
| Report to a shard, through the session | It needs no other connection. But totals must outlast a failover, so each report would be a logged change: 20,000 more beside a checkpoint's 800,000. |
| Add the counts to the session's heartbeat | No packet more, but every relay would carry and merge them, and a limit would take a heartbeat period to arrive. |
| **Report to the managers through their proxies** | Chosen. A mount already asks a proxy for the free space. The managers know the hosts, and can log a second's totals in one entry. No shard or relay does anything. |

A checkpoint's mount sends one report, at a random time that is 0.5 to 1.5 ms later for each session in the cluster. With 20,000 mounts that is 10 to 30 s after the checkpoint began, and about 1,000 reports a second on all proxies together. This is arithmetic: it has not been run at that size. A mount that nobody uses sends none.

## Where to delay

Use runs up a debt, and the job's next call waits until the debt is paid. Delaying a request as it is sent would have held up commits that a recall waits for.

The kernel holds a directory's lock over a lookup and a create, so to delay those would slow every job in that directory on the node. Each call with a path begins with a check of a directory, for which no lock is held. The mount already tells such checks apart by the caller's stack, so the delay goes there.

The leader divides a limit by max-min fairness, and tells all mounts the same number: the most that any one may use. So one answer serves a proxy's whole batch. A mount's first report cannot tell how much the job wants, and counts as wanting everything.

**A wrong idea:** a mount at first charged a job for what it had used while the limit was on its way. A reader of cached bytes ran up 25 MiB in that moment, and under a limit of 4 MiB/s then stood still for 6 s. Four of twelve starts had such a pause, of 0.4 to 5.8 s, and CI met one. That use is now free.

A busy machine lowers every rate, so the simulator checks that a job gets its limit (`limits.rs`). Real mounts check that it gets no more, and that a job which is stopped holds up no other.

## Whose job it is

A mount trusted what it had read of a thread for a second. A launcher forks, changes into the job's directory, and only then runs the program with the job's environment. So a program's first second went to the launcher, and a short `dd` was not counted at all. A process that is seen for the first time, and has not yet run `execve`, is now checked for that throughout its first second. A check at each request doubled such a process's cached `read`, from 18 to 35 µs, so there is at most one in 100 µs.

## `job_metrics` is off by default

It puts the busiest jobs on the dashboard. Metrics need no key, and otherwise name no user, so it is for sites that keep users away from that port. The process's recorder never forgets a series, so each scrape gets the jobs from a recorder of its own.

## What a tester tried

A model that had written none of this attacked it on real processes, on a busy machine.

| tried | result |
|---|---|
| Eight loads on three mounts for 20 s, with 1 to 32 threads on each: misses, creates, opens, listings, reads, and writes to a shared file | 0.96 to 1.01 of their limits. `copy_file_range` and the preload library's reads were held too. `sendfile` is not, as documented. |
| Loops of calls through a descriptor | [They passed the limit](bugs/descriptors-pass-a-limit.md). |
| Eleven calls of another job, on this node and another, beside a delayed `read`, `write` or `close` | [Four waited for the `write` on its own node](bugs/limited-write-holds-its-file.md). None waited on another node. |
| 700 delayed threads, 2,048 asynchronous reads, and a limit on root | Only delayed writes held others up, [by their memory](bugs/limited-writes-take-their-users-memory.md). Waiting calls also woke together, so all could pass at once. They now wake over 40 ms, and a job may save up 100 ms of its share. |
| `jobstats` and `limit` as another user, as a user namespace's root, and as root without `CAP_SYS_ADMIN` | Nothing of others' showed, and no limit changed. A user who takes another's job id does share its limit, and has a row of their own in root's `jobstats`. |
| The upgrade from 0.5, `evict --host`, paused managers, and a restore | Each command refused clearly below level 6. Limits and totals outlasted the eviction and the pause, and a restore forgot them, as documented. |
| Job ids with quotes, newlines, escapes and broken UTF-8, and the variables of all four batch systems | Two ids that differed in a backslash gave one series twice in the metrics. That is mended, without a test. |
| Twenty bad command lines | Each was refused clearly, or did what it said. But `--clear` with a mistyped job said that no limit is set. It now lists those that remain. |
