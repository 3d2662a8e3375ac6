# A watcher misses the unlink of a file that another node has renamed

Rank 4. Breaks P24, by which `inotify` works within a node. Fixed; no release had it.

**How it showed.** A program watched a file of one name. Another node renamed the file, or linked it and removed the old name. The watcher's node then unlinked the new name, just after another name in that directory. The watcher got no `IN_ATTRIB`.

**Cause.** [An unlink in a row](../unlinks.md) showed the kernel a placeholder, and the event went to that inode. The daemon made a real lookup if the kernel had held a file under that name, or if it had seen a watch on any file begin. Neither held here.

**Fix.** The daemon looks every name up again. That also ends the placeholder's other faults: `EACCES` for a missing name under Landlock, and a made-up inode in audit records. These cures would have kept those, and were not built:

| cure | cost |
|---|---|
| Read the caller's system call at each check of a cached file, and so see every watch begin | A read in `/proc` for every warm `stat` |
| Have the unlink's answer name the file, and tell the kernel that the file's old name is deleted | A new answer, and the event would come after the call has returned |
| Detect the watch as early creates do | Those need only the directory's watch, whose beginning the daemon always sees. This watch is on a file that may be anywhere. |

**Cost.** Two requests for each unlink, as in release 0.5.

**Test.** `a_watcher_hears_of_the_unlink_of_a_file_that_another_node_has_renamed`, which was an expected failure before.
