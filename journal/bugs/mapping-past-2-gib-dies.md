# A mapping past 2 GiB gave `SIGBUS`

Rank 2. Breaks P33, P101. Fixed.

**How it showed.** An independent tester of bytes and locks (a model) found it. Ranks opened a shared file, one sized it past 2 GiB, and each mapped its slice with no `fstat`. All five died at their first load.

**Cause.** A twin that had had no page was 2 GiB long, and the kernel asks for no page past the size. The same happened at any size once a read-only mapping had given the twin the file's size.

**Fix.** An unused twin is as long as a file can be. Only an open without `O_LARGEFILE` shortens it. A read-write open of a file whose twin has pages makes the mount a mapping holder at once, so that it hears of growth.

**Test.** `a_mapping_reaches_as_far_as_another_node_has_made_the_file`.

**Cost,** by counting. Such an open takes a log entry, and waits for a silent writer's eviction. The other nodes then write the file through.
