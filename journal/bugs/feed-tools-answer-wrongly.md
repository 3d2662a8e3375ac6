# `fid2path` and the mirror example could answer wrongly

Rank 2. No release had it. Fixed.

A tester (a model) who had not written [the change feed](../change-feed.md) attacked it on real processes. It found no lost, doubled or misordered record, and three faults in the tools.

| how it showed | cause | fix | test |
|---|---|---|---|
| On a `subdir=` mount, `fid2path` printed the path of another file, and exited 0. Another node had renamed the mounted directory, and made a new one of its name. | The command took the directory's path from the kernel's table of mounts, which had not heard of the rename. | A path ends at the inode of the mount point. | `fid2path_goes_by_the_mounted_subdirectory_…` |
| While one link of a file was being renamed, `fid2path` left out another that stayed, and exited 0: in 4 of 240 answers, among 150,000 names. | A search ends once it has met as many names as there are links, and it had met the moving one twice. The last of five attempts was trusted. | The last attempt reads all names. No answer of 480 was then wrong or refused. | `links_that_stay_are_found_while_others_are_renamed` |
| Under `squash_root` the example left a file out of its copy, cleared the record, and exited 0. | `lexists` takes any error for a missing name, `EIO` too. | Only `ENOENT` means that. | The end of `the_example_keeps_a_copy_…` |

**Cost.** A file that has several links and changes during four searches costs one pass over all names.

**The example's test** had become weaker in 178b14f3. It made 240 changes for 360, ignored a `shoal rm -r` that failed, and ran the example only after each restart, when the changes might have ended.
It makes 360 again and checks each removal, and each 20 changes begin along with a run of the example.

**What held.**

- Six programs on three mounts made about 6,000 random calls and crowds of calls, while metadata servers were killed and paused. Two readers knew every name from the records alone, and had a record for each inode that differed. The example's copy equalled the tree.
- Three checkpoints of 40,000 ranks and their removals, each with a killed server, gave exactly one `CREAT` and one `UNLNK` for each file. A reader of 300 KiB beside them got gaps.
- Of 40 registrations that were killed at random beside a `read`, each left no reader, a gap, or all records.
- Two restores and a vouch gave gaps, and an added server gave none. A mount of 0.5 gave its records after the upgrade.

**Left as it is.** 48 threads that linked and unlinked one file took 21 s with a reader and 10 s without, in one run on a busy machine.
By the code, a shard that a killed `register` has missed gives no gap if its last inode goes before the first `read`. That hides a loss only if every shard that was missed is empty by then. Nobody has seen it.
