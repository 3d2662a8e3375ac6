# Soft limits, defaults, and a project's room

**In force.**

**Problem.** Sites give every user a default quota with a soft limit and a grace time. Release 0.3 ignored soft limits, had no defaults, and its `df` offered 400 GB in a project of 100 MiB. None of this may cost a create more than a comparison.

Only the chosen options were built, so the others have reasons and no figures.

## Who notices that a soft limit is passed

| option | |
|---|---|
| Cut allowances at the soft limit | Exact, but near a limit each change waits for every shard, which slows a checkpoint that is allowed to pass. |
| Count in the master's rounds, once a minute | A round costs every shard a sync for 1,024 accounts, and under a default the master does not know which accounts exist. |
| **An unlogged survey of all accounts** | Chosen. Only a change of an account's grace is logged. |

A survey alone would break the promise that deleted room can be used at once: an account that had expired and then deleted would be refused until the next survey. So a round's count can end a grace as well.
That count includes files that are about to be freed, so it may not *begin* one, or the two would contradict each other every period.

## Defaults

A shard cannot know who follows a default, so it takes an account with no allowance for one with nothing left, and a changed default recalls all allowances of its kind. An exempt account therefore needs a row too.
A create pays a second lookup in the map of allowances for each of its unlimited accounts, and nothing if no limit is set at all.

## `df`

MPI-IO calls `statfs` at each open. Asking all shards, as `shoal quota` does, would take 1.3 million requests for 20,000 nodes and 64 shards. So the master answers from a survey of the projects that is at most a second old, and relays merge equal questions.

## An independent check

- **A default that was raised and set back within a few rounds left allowances behind.** A round counted an account under the raised default. The default's own count came later, showed no change, and so recalled nothing:
  a user made 21 files under a default of 5. A round now carries every changed default along. A shard that is away does not widen the gap, as its repeated wants have the account counted again.
- **`setquota -b 0 -B 10T` failed below level 4, and set nothing.** Scripts for `lfs` have that form, and release 0.3 took it. It now sets the hard limits, as it did.
- **Under a default, `setquota -B 0` through a mount of release 0.3 waited two minutes, and lifted nothing.** Only a newer client marked a limit as the account's own. The master now does.
  That release's `shoal quota` still shows the users' default as root's limit.
- The simulator's work near limits now also runs under defaults for groups and projects, through restarts, while the users' default keeps changing. Nine seeds found nothing.
- On a local cluster, as several users: a default of 2 MiB took exactly 512 files of 4 KiB, with and without the preload library. Graces expired and ended, the largest grace time did no harm, and `df` showed a project's default.

Not tried: soft limits in the simulator's seeds, a step of the wall clock, and thousands of users under a default during a checkpoint.
