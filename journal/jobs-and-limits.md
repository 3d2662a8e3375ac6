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

`a_limited_job_stays_within_a_tenth_of_its_limit_and_slows_no_other` runs three limited programs on two mounts, for bytes and for requests, beside a job without a limit on the same file and directory.

## Whose job it is

A mount trusted what it had read of a thread for a second. A launcher forks, changes into the job's directory, and only then runs the program with the job's environment. So a program's first second went to the launcher, and a short `dd` was not counted at all. A process that is seen for the first time, and has not yet run `execve`, is now checked for that at each request of its first second.

## `job_metrics` is off by default

It puts the busiest jobs on the dashboard. Metrics need no key, and otherwise name no user, so it is for sites that keep users away from that port. The process's recorder never forgets a series, so each scrape gets the jobs from a recorder of its own.
