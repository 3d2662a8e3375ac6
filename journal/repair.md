# Keeping objects whole with no consensus and no history

**In force.** Other members now [decode for the heir](wide-rebuilds.md).

## The problem

An object server may come back current, old or empty, and cannot tell which. Its positions may move
while writers are in the middle of objects that no shard has heard of yet. And `healthy` must mean
that every object has all its fragments.

## Finding what is missing

| Option | For | Against |
|---|---|---|
| A log of recent writes for each group, as in Ceph | a short absence costs little | needs an order of writes, so a primary; a rolled-back disk has a rolled-back log, so a full comparison is needed as well |
| Asking the shards which objects exist | finds even an object with no fragment left | scans every shard for each restart; misses uncommitted objects |
| **Comparing the members' lists** | one mechanism for every case; objects never change, so a list of names is enough | lists a whole group for any absence |

Only the last was built. The lists come from memory, so the cost is small: see the restart below.

Comparing lists has one race. A writer's fragment reaches the old owner, the heir surveys, and only
then do the other fragments arrive: the heir never hears of the object. The starting design has the old owner
refuse writes before a move scans, but a dead owner refuses nothing, and its acknowledgement is
already given. So *every* member refuses older epochs once surveyed, and a restart raises the epoch
too. The first plan had the survey wait for puts under way. Looking at the epoch a second time,
after the sync, gives the same guarantee with no barrier.

## Who rebuilds

The owner fetches its own fragments. Having survivors push them would spread the decoding of an
emptied server over all, but needs an agreement on who does which, and that server's disk is the
limit in the end. For a server that is lost for good, its heirs are many anyway.

## When a former owner may drop

The first plan was "when the map no longer lists it". If three of a group are cut off for a minute,
their heirs catch up on all that they can see, and the three delete the only copies when they
return. Holding the managers back in that case would leave a cluster unrepaired after any restart with one
server dead. Now the managers move freely, and a fragment is dropped only on its new owner's word.
The test `servers_that_were_written_off_together_bring_their_data_back` holds this.

## Placement: a table, not a hash

Hashing groups onto servers needs no state, but with 24 positions each a server's share varies by a
fifth (one standard deviation), and 1.25 times the mean is the limit. A table gives 300 servers 23
to 25 positions each, in under 20 kB of map; `crates/placement` tests both.

An even table was not enough. `benchmarks/spread.sh`, 300 processes, the fullest server over the mean:

| Clients start | 8 GiB (34 MiB a server) | 16 GiB |
|---|---|---|
| at a random group | 1.49 | not run |
| a golden-ratio step after the session before | 1.32 | 1.17 |
| the same, leaving out the same positions for a whole round (kept) | 1.23, 1.29 (two runs) | 1.16, 1.19 |

So the limit holds from about 70 MiB a server, and not surely at half that. In a model, also ordering the groups so that each 25 cover all servers once gained at most 0.06 on
the second row, and was left out. No process had more than 12 threads.

Groups are one narrower than the cluster, up to 12. Six servers thus write 3+2 and not 4+2, which
costs a tenth of the bandwidth; but with 4+2 a lost server could not be rebuilt anywhere.

## Yielding to jobs

A fixed rate is too fast for a throttled disk and too slow for a fast one, and sleeping in proportion
to the time taken crawls when queues are long. So repair pays in bytes: while jobs keep a disk busy
it moves one for every five of theirs. The source's disk and the owner's each decide for themselves.

## Measured

Twelve servers on one machine, 430 MiB each in 8+2, on tmpfs, release build, load average about 88
on 32 cores. One run each; they show the software's cost, not a disk's.

| | Until healthy |
|---|---|
| one server restarted | 0.7 s |
| one server emptied | 7.0 s |
| one server written off, and rebuilt on eleven | 2.4 s |

An emptied server decodes on one thread, at about 60 MiB/s here, which is less than a good disk.
30,000 files of 70,000 bytes and 16 of 256 MiB were deleted, and all 11 GiB were back 46 s after the
last unlink, 45 s of which is the readers' grace. `fsck` took 2.8 s and 336 MiB for 2,000,000 names.

## fsck beside running jobs

A snapshot of all shards would make checking simple, but would have to hold them all still. Instead
a flaw counts only if three whole scans show it with the inode's change time the same. For objects
the order does the work: the shards are scanned first, so an object that was referred to then and
is still live at the end must have been stored throughout.

## Planted bugs, and a real one

Five bugs were planted to see the tests fail. Four were caught: not checking the last batch at a
start, not syncing it, not judging after a survey, and counting as caught up before the first scrub.
Dropping strays without asking their owner was *not*: that test's cluster had one spare, so most
positions never moved.

Made stricter, with two new servers for two dead ones, it failed on the real code. The newcomers had
widened the groups while the dead still counted, and three servers could then never fill four
positions. Groups now widen only once all servers are up and every move has ended. The test then
passed unchanged, and caught the planted bug.

## A test that was wrong

The first test of late copies paused two of three servers and expected writes to succeed. The client
refuses to call one copy of three saved, and rightly. The test now pauses four of six, and kills both
servers that took the write.
