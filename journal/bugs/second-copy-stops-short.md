# A second `copy_file_range` stopped at the old end

Rank 2. Breaks P28, P30. New in the work on 0.6, and in no release. Fixed.

**How it showed.** A tester's script of 0.3 copies from a descriptor that is open to read and write, has another node lengthen the file, and copies again. It got 4,096 of 8,192 bytes in six runs of six. Release 0.5 gave all of them in five of five.

**Cause.** The kernel ends a copy at the size that it has for the source. In 0.5 the first copy fetched pages, so other nodes' writes then waited for this node's size. [The daemon now copies by itself](../streams.md), and fetched none.

**Fix.** A copy does what a fetch of pages does first: if its node has the source open to read and write, it has writers wait for that node.

**What is left.** The first copy still [goes by the old size](sendfile-misses-writes.md).

**Test.** `a_second_copy_through_a_writers_descriptor_reaches_the_end_that_another_mount_has_made`.

**Cost.** That of 0.5: until the node closes such a source, each of another node's writes to it takes a commit. `cp` opens its source only to read, and pays nothing.
