# A paused mount held a writer up for a second in each mapped file

Rank 3. Breaks P48. Fixed.

**How it showed.** A mount had eight files mapped, and was paused. Another wrote to each in turn. The first took 2.1 s, and each of the others 1 s.

**Cause.** It came with the cure of [sendfile-misses-writes](sendfile-misses-writes.md). A shard passed a silent mount over for one file at a time.

**Fix.** It now forgets that mount for all files of which it has not spoken during the wait.

**Test.** `a_silent_mapper_is_waited_for_once_however_many_files_it_has`.

**Cost.** The second is still paid once on each shard.
