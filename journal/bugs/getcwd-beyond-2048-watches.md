# `getcwd` on a node whose open files have used up their watches

Rank 2. Would break P2, P86. No bug.

**How it showed.** A reader of the journal (a model) inferred it from [a trial build](stale-owner-and-acl.md), in which `getcwd` missed 4 of 4 moves beside 2,240 open files.

**Verdict.** The bound of 2,048 holds only for open files. A working directory gets its watch however many there are.

**Test.** `getcwd_tells_the_new_place_on_a_node_whose_open_files_have_used_up_their_watches`. A user opens 2,240 of root's files, and the test waits until the shards have counted 2,048 requests for watches. It then moves 20 working directories.

**Cost.** None.
