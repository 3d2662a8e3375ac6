# No write has fewer copies than its pool promises

**In force** since release 0.6.

## The problem

A writer of release 0.4 could leave one fragment to repair. That [lost confirmed files](bugs/write-beside-full-disks-keeps-one-parity.md), so release 0.5 waited for servers instead, with two gaps.
A pool of two servers [still confirmed one copy](bugs/two-servers-confirm-one-copy.md). A pool that lacked both a server and room [waited 120 s and gave `EIO`](bugs/full-pool-stalls-beside-a-down-server.md), though another pool was empty.
Two tests had been changed to require those outcomes.

## The options

| option | outcome |
|---|---|
| Leave a fragment to repair in a pool of two (0.5) | Writes go on, and one lost disk loses them. |
| Take a pool that lacks a server and room for full at once | Not built. A server's restart beside full disks would give `ENOSPC`, and cost kept files, as it did in release 0.4. |
| Take it for short of servers (0.5) | Nothing spills and no kept file gives way, for as long as a maintenance lasts. |
| Spill at once, else wait 60 s and take it for full | Chosen. A spill harms nothing, a restart takes less than 60 s, and half of the call's 120 s is left for kept files to give way. |

The first trial counted those 60 s from the start of the call. By reading, a write that had stood in line for a minute would then have given `ENOSPC` for a restart of a few seconds. They now count from when the write, or another to that pool, first found too few servers.

## What else writes objects

Packs, compaction, migration and the object servers' rewrites all store through the same function, which has no way to leave a fragment out. Repair and handover copy single fragments of objects that are already whole, and confirm nothing to a program.

## The cost

A pool of two servers takes no write while either is down, and gives `EIO` after 120 s. Its reads go on. Nothing changes for a write while all servers are up.
That also holds when one of its two disks hangs, which release 0.5 wrote around.
