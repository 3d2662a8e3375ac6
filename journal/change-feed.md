# The change feed

**In force.** [The design](../docs/design/feed.md) tells how it works.

## The problem

A trial of release 0.5 as a centre's administrator found no way to learn what had changed since yesterday. `shoal find -cmin` names no deleted file, and none below a renamed directory. Nothing turned an inode into a path.
The feed had to cost nothing without a reader, and a checkpoint at most a tenth with one. Only the chosen design was built. The others were judged on paper.

## Where a record is written

| design | verdict |
|---|---|
| Each shard tells of the steps that it applies, as the trial proposed | No log entry grows. But a rename across shards is an unlink on one and a link on another, and a file's `CREAT` and `MTIME` can lie on two shards. Then no reader can put a file's records in order. |
| The coordinator writes the whole record | One record for a rename, but a file's records still lie on many shards. Ordering them takes a counter in the inode, and a reader that holds records back. |
| One shard numbers all records | A total order, at a message for each change. That is the bottleneck which the splits remove. |
| Readers read the Raft log | Nothing is written twice. But a slow reader would hold on to the log with all small files' bytes, and entries do not say whether they were outdated. |
| **The inode's shard writes it** | Chosen. Every change of a name has a step there already, so the record rides in the same message, and one log orders a file's records. |

The price is that records of different files have no exact order. A reader that goes by inode numbers does not need one: each file's names follow from its own records. The simulator's reader knows the tree in that way.

Two races were seen on paper, and each has a story. A rename is answered before its participants hear the outcome, so a commit could pass it on the inode's shard. Its note therefore claims the inode, and links to one file no longer commute while there is a reader.
And a change that was planned just before a registration could apply after it, without a note. Such a change is now outdated.

## The rest

| question | options | chosen |
|---|---|---|
| Rows | One for each record adds two to each rank's inode, name and bytes. | One for each log entry, and one for the readers: two writes for an entry of 200 creates. |
| A drained directory | One record for the directory is smaller, but hides which files have lost their last name, and breaks the order of each file's records. | One for each name. |
| A slow reader | Dropping rows while applying reads old rows from the disk in the middle of a burst's entries. | The leader logs trims, of 256 KiB each. |
| Who knows the readers | The managers would add a state that a restore and a vouch can put out of step with the shards. The quota master's rounds reach a new shard only after it can have voted. | Each shard, told by the command. A new shard learns from the transaction that brings its first inode. |
| A stale cursor after a restore | The count of leaps is the same after two restores of one backup. | An era, from the time of reopening. |
| `fid2path` | A row for each link makes it a lookup, but costs every create a row, also with no reader, and needs a pass over all old files. | A search that begins on the file's shard, and ends when all links are found. |
| Who may read | Filtering records by a user's rights needs each record's path at the time. | Only root. |

Lustre's records also name the user and the job. A commit's step has neither, and the commands' users asked for neither, so they are left out.

## The cost

With no reader, applying a step tests one empty list, and nothing is logged or stored.

The table has `bench checkpoint` with 25,200 ranks of 4 KiB on 1,200 clients, against four metadata servers, all on eight cores of a busy machine. One release build ran ten rounds of each kind in the order ABBA. The reader followed all projects, and read only after each round.

| | no reader | one reader |
|---|---|---|
| Slowest close, median (best to worst) | 1.31 s (0.75 to 1.60) | 1.25 s (0.81 to 1.96) |
| The same, mean | 1.30 s | 1.30 s |
| The metadata servers' CPU for a round, median (best to worst) | 8.8 s (7.5 to 9.9) | 9.2 s (7.8 to 11.6) |
| Records | none | 50,401, in 1.7 MB |

So a reader costs about 5% of the servers' CPU. The rounds differ too much among themselves to show a cost in time, or to rule out a tenth. An earlier run, which the script's own error ended, had 0.85 and 0.84 s with a reader, and 0.95, 0.75 and 0.66 s without. Nothing was measured on separate machines.

`read --json` gave those records in 0.2 to 0.6 s. `fid2path` of one file took 0.16 s among 529,000 names, and that time grows with the names on the file's shard.
