# A directory's handle from another node makes `getcwd` fail

Rank 4. Breaks P86, P94. Open.

**How it showed.** An independent checker of [file handles](../undelete.md#an-independent-check) (a model) opened a directory by a made-up number. Mounts below the directory were detached, and `getcwd` failed in it. Only root can still do that.
No forgery is needed: another node's handle of a moved directory has the same effect.

**Cause.** The handle names a second number of the directory. The kernel accepts only an inode of that very number, and gives it the first one's name.

**Fix.** None was tried. To refuse such a handle would give `ESTALE` to an NFS client that has changed its gateway.

**Test.** `getcwd_still_works_in_a_moved_directory_that_is_opened_by_another_nodes_handle`, an expected failure.
