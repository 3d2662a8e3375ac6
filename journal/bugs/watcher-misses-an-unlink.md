# A watcher misses the unlink of a file that another node has renamed

Rank 4. Breaks P24, by which `inotify` works within a node. Open.

**How it shows.** A program watches a file of one name. Another node renames the file, or links it and removes the old name. The watcher's node then unlinks the new name, just after another name in that directory. The watcher gets no `IN_ATTRIB`.
It gets that event if the unlink is the first in its directory. It gets no `IN_DELETE_SELF` then either, as its kernel still has the old name.

**Cause.** [An unlink in a row](../unlinks.md) shows the kernel a placeholder, and the event goes to that inode. The daemon makes a real lookup if the kernel has held a file under that name, or if it has seen a watch on any file begin. Neither holds here.

**Options.** None is built.

| cure | cost |
|---|---|
| Read the caller's system call at each check of a cached file, and so see every watch begin | A read in `/proc` for every warm `stat` |
| Have the unlink's answer name the file, and tell the kernel that the file's old name is deleted | A new answer, and the event would come after the call has returned |
| Look every name up | Two requests for each unlink, as in release 0.5 |

**Test.** `a_watcher_hears_of_the_unlink_of_a_file_that_another_node_has_renamed` is expected to fail.
