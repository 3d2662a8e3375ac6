# Loose ends of eviction and silent writers

**A record of a review,** of an earlier release. [The open bugs](bugs/open.md) have what is still wrong.

[A second reading](second-reading.md) and [a check](final-check.md) had left a list of narrow cases. Most had been written down as limits. Here is what became of them.

## An audit that overtook a commit

**The problem.** If an object lost every fragment between its put and its commit, the audit could come first, find nothing missing, and `status` said healthy.

| way | verdict |
|---|---|
| Refuse commits of objects from before the outage | It loses writes whose objects are whole, or on a rack that will be back. |
| The writer tells the owners, if the group has changed since its put | It may die just after its commit, and the owners keep that only in memory. |
| Audit twice, some minutes apart | A new timer, and a restart of everything would look unhealthy for that long. |
| **The auditor first `stat`s every file that has a writer** | Built. Recalls do the rest, and a silent writer holds the audit up until it is evicted. |

It costs one more scan, of the inodes, and a commit for each open file: once for each outage, not for each repeat of the audit. `an_object_that_lost_every_copy_before_its_commit_does_not_escape_the_audit`.
A truncation's compaction holds no write lock, so its objects can still slip through.

## A large unlock

One unlock could delete 65,536 rows in one log entry. We had refused to split it, since another owner would see half of it. But nobody need look: the entry that runs out of budget
stores the wanted lock, the leader's housekeeping finishes it, and until then every lock call on that file waits. That also replaced the rule by which a whole unlock waited for an entry with budget left.
No entry now deletes more than about 2,700 rows. `many_locks_are_replaced_over_several_entries_and_nobody_sees_that_half_done` restarts the replica between any two entries.

## Evictions that held space back

We feared that clients which reach only the managers could stop reclaiming for good, one session after another. **They cannot:** a session is opened through a metadata server, so each has only its first
(`a_client_that_reaches_only_the_managers_gets_no_second_session`).

But our own [cure for silence](eviction.md#silence-that-outlasts-a-leader) had done just that. Eviction now counts up to the relays' last reports, some 250 ms behind the clock by which
a session was called unheard. In that gap shards were told that an eviction was overdue, and held everything for 15 s. So a client that died every few seconds stopped all reclaiming.
An old story found it, whose `status` calls each kill a client. An eviction is now late only after 31 s, which the 45 s of grace have room for (`evictions_that_come_on_time_hold_no_space_back`).

## `ls -l` after a job has died

`ls -l` makes one `stat` after another, and each waited 1.5 s for another dead node, until their eviction.

| way | verdict |
|---|---|
| Writers keep speaking to every shard, as they once did | It was the roll call, with its six exceptions. |
| The managers tell shards who has missed a heartbeat | The broadcast of silence again. It takes 6.8 s, and is stale when the writer wakes. |
| A `stat` that meets one silent writer has the shard ask all the others | Each shard still costs a deadline or two, and a checkpoint's 19,200 writers would all be asked. |
| The client fetches every `stat` ahead of the listing's reader | A plain `ls` would make a whole checkpoint commit. |
| **The listing sends each writer a recall of nothing** | Built. It makes nobody commit, and silence means just what it did. |

The story has 24 dead nodes in a split directory, and a live writer whose bytes must be seen. It takes under 2 s. Each repeat goes to every relay, so a shard probes at most 256 at a time;
more dead clients than that, or a reader that lists nothing, still pay one deadline each.
On real mounts, 12 of them stopped with 20 open files each, `ls -l` took 2.0 s in a debug build at a load of 130. Traced, just one `stat` waited, for 1.52 s; so it was among 6,000 other files too.

## A shortcut that does not hear

A client left a *relay* that sent it recalls and did not hear it. But recalls also come down shortcuts, and kept those from falling silent, so a writer's answers could be lost there for as long as the fault lasted.
The rule for relays is gone. Now any connection that has brought only recalls for 1.8 s is sent a heartbeat, and is dropped if that goes unanswered
(`a_writer_gives_up_any_connection_that_brings_it_recalls_and_loses_its_answers`).

## Two seeds

**4001039** had been called a false alarm: the writer was asked, began a slow commit, and was cut off 227 ms later, so a reader passed it over 1.27 s after its fault. But the contract speaks of
silence, and that writer had been at work. So we changed the system and not the judge: a recall that cannot be answered at once is acknowledged at once. That is one more message beside a commit
(`a_writers_deadline_does_not_begin_while_it_is_at_work_on_the_recall`).

**2000963** had not been judged in 13 minutes. Overlapping writes that nobody reads for long double the explanations each time. The search now keeps the 256 that have most of what is read later, and
four times as many if those run out. Only a search that has left nothing out can fail a history, and any order that it finds is a true one, so it accepts just what it did before.

Both seeds pass. That shows little, as any change to a protocol gives a seed another story; so each cause has its own test.

## An unlock that does not commit

No check caught that planted bug any more, since a lock's next holder now has the last one commit. It still matters if the last one dies, or is silent. From seed 4,500,000 on, the simulator's
sharers take and end a lock where they would sync, and the judge holds that to the same promise. Seed 4,500,025 catches it.

## All the planted bugs again

On the code of this page, the simulator caught all 19 that it can see, the slowest by its 306th seed, and `shoal-check` the other 8. To save 26 builds on a busy machine, we put the
bugs into one copy, each behind a variable of the environment. With none set, that copy passed `shared-files`. Undoing this page's cures in the same way failed all six of their tests.

That shortcut gave one false miss: `answer-without-lease` passed `stale-caches` and about a thousand seeds, because we had planted it in the wrong one of two like lines. Its own patch is caught by seed 89.

## Fresh seeds, and a silence that began before its fault

Of 2,100 seeds that had never been run, 300 of each family and 300 that unlock, 2,099 passed on 67fb32b. In **4070258** a reader passed over a writer 1.24 s after a cut.
We first took it for 4001039 again. A trace showed the writer acknowledging each recall, and none of that arriving: one of the simulated network's hiccups, which last up to 400 ms,
had held its connection since 16,449 ms, and the cut came at 16,836. The reader went on at 18,072. So the writer had been silent for 1.62 s, and the judge, which counts from the fault, was wrong.

| way | verdict |
|---|---|
| A longer deadline | It would need 1.7 s, and some readers would then wait over the 2 s. |
| Let the judge allow 400 ms more | Weaker for every seed. |
| Count from any hiccup at the fault's victim | Tried. But a hiccup on another client's connection would excuse this writer too. |
| **Count from a hiccup that the fault overtook, on that writer's way to a shard** | Built. The limit of 1.3 s stays, and the network's record says when the silence began. It was [narrowed](second-reading.md#packs-eviction-and-resigning) on review. |
