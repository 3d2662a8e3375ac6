# Another node's write breaks no lease

Rank 4. Breaks P179. Open.

**How it showed.** An independent tester of bytes and locks (a model) took a read lease by `F_SETLEASE`. Another node overwrote the file, and 3 s later the holder had had no signal.

**Cause.** The kernel grants and keeps a lease by itself, in `generic_setlease`. FUSE has no request for it, so the daemon can neither refuse a lease nor hear of one.

**Cures that were weighed, by reading.** None was built.

| cure | why not |
|---|---|
| Keep each open file open for writing in the daemon, so that the kernel refuses leases | `execve` would give `ETXTBSY` for any program that somebody reads. |
| Open the file for writing on the daemon's own mount when another node changes it | Every reader would have to be registered as a mapper is. Each write to a file that anybody reads would be committed at once, and wait 30 s for a silent reader, against P48. |
| Poll `/proc/locks`, and register only files with a lease | A change between the grant and the next poll would still be told late. This would narrow the bug, and is left to try. |

**Test.** `another_nodes_write_breaks_a_lease`, an expected failure.

**Cost.** None, since no code has changed.
