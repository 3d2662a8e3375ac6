# After an accepted loss, a shard gave out inode numbers again

Rank 1. Breaks P2, P13. Fixed.

**How it showed.** In the simulator an operator vouched for a shard that had lost entries. The next `mkdir` there stopped two servers with "an id is used twice". A release build has no such assertion.

**Cause.** A shard counts its numbers on from its table. Other shards still had directories that it had numbered, and a new one would have overwritten such a directory. A name that was left dangling would have led to somebody else's new file.

**Fix.** A leader's term shows how many vouches there have been, and for each it skips 2³⁶ numbers.

**Test.** `a_shard_whose_lost_table_had_the_last_copy_says_so_and_goes_on_once_that_is_accepted`.

**Cost.** Inode numbers have 57 bits or more after a vouch. It guards 96 leaps of the term, of which a vouch takes one to three, and not a shard that has made 2³⁶ inodes since the last.
