# Quotas

**In force.**

**The problem.** A centre cannot open a file system to users who can fill it. But a quota is one number for an account, and a checkpoint is 400,000 creates of one
user on 64 shards. A counter that they all share is the very hot spot that the system exists to avoid. [docs/design/quotas.md](../docs/design/quotas.md) has the protocol.

## How shards keep to one limit

These were weighed on paper. Only the last was built.

| option | overshoot | why not |
|---|---|---|
| Shards report their use now and then, and refuse once the sum is over | the rate times the delay: a whole checkpoint fits in one second | It is no bound that an operator can use |
| A shard that runs out asks all others for their use, and takes its share of the rest | up to the whole limit, from shares that idle shards took earlier and spend later; a cap on shares trades that for more asking | 64 × 64 messages in a checkpoint |
| The same, with a ceiling on each shard's use | twice the limit: a shard whose files were deleted keeps its ceiling, while others see the room too | An allowance must only fall |
| Move allowances between shards by two-phase commit | none | Each transfer claims the account on all shards, and aborts whenever a create has come between |
| A master that logs its grants, as Lustre's does | none on the servers | Two logs must then agree after a failover |
| **A master that logs nothing, and counts what the shards have left** | **none** | Chosen |

The shards' allowances are the only record of the grants, so there is nothing to reconcile. We had expected to state a bound of some percent, and found that zero was simpler.

The price is that a round needs every shard. An account that has used up its allowance on one shard waits while any other fails over. A checkpoint waits for that shard anyway.

## Smaller decisions

- **The check is made twice.** The leader's look cannot see the records that are in the log and not yet applied, which in a burst are thousands. So applying checks again, and a change that no
  longer fits is planned afresh, like any other whose facts are outdated.
- **Use is counted always,** or a report and a first `setquota` would need a scan. It is kept by the triple of user, group and project, so a create alters one number in memory, and an entry of the log one row.
- **A file stops counting at its unlink,** not when it is reaped 45 s later, or "delete something and try again" would fail. Alone, that would have made every Fortran scratch file free, as those are unlinked
  and then written. So a write makes it count again.
- **No refusal is cached.** A second's cache would spare a round for each batch of refusals, and refuse the write that follows an `rm`.

## What a writer loses

Bytes are charged at their commit, long after `write` has returned. Were that all, a `dd` of 21 MiB against 20 would get `EDQUOT` from `close` and keep nothing. Shells do not even look at `close`.

| option | why not |
|---|---|
| Take whatever `write` has accepted | The overshoot is then what all clients can write in 30 s |
| Set room aside for each open file, as Lustre's grants do | 400,000 files leave little for each, and it must be logged, returned by files that close without a word, and recalled from clients |
| **Tell the client what its shard has left, and write through beyond that** | Chosen. It is exact for a lone writer, and a hint for many |

48 writers on 8 mounts pressed against 200 MiB and 400 inodes for 50 s, deleting as they went, with files of 4 KiB to 3 MiB. The master's server was killed twice and paused twice, for 6 s each.
1,051 files were stored. 1,978 creates were refused, 209 writes, and 9 closes. The longest file took 9.9 s. In the end the report equalled the files, to the byte, and all read back. So 4% of refusals of bytes came late.

## Cost

A create asks nobody, but counting is not free. One thread ran four shards over a store in memory, with 60,000 creates that each had a log entry to themselves, which is the worst case for the ledger's row.

| for a create | before [ACLs](acls.md) | with them | and the ledger | under a limit |
|---|---|---|---|---|
| instructions, by cachegrind | 63,600 | 66,200 | 69,400 | 73,000 |
| µs, the least of 9 | 10.0 | 10.0 | 10.9 | 10.9 |

No one function has much of it: attributes are longer to copy and to encode, and there is one more row. On real servers it is lost in the noise. Checkpoints of 40,000 empty files from 200 clients, on 4 servers of
an optimized test build, at a load average of 57; medians and ranges of 11, in turn:

| | before quotas | no limit | far from its limit | room for one file more |
|---|---|---|---|---|
| the servers' CPU for a file, with its verifying, µs | 115 (95 to 149) | 118 (100 to 150) | 119 (97 to 162) | 121 (100 to 149) |
| slowest create, ms | 393 (196 to 542) | 347 (197 to 1,868) | 281 (187 to 533) | 388 (275 to 586) |

Nothing was measured with 64 shards, or with thousands of limited accounts.

## What went wrong

The fuzzer panicked a shard within seconds. The estimate of a commit's growth came before the check of its offsets, and added them.

Four bugs were planted, and the shard's stories caught each: no check on applying, a refusal by an old count, a master that counts half of what shards have left, and use that is not stored.
