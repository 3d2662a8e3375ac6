# A preloaded create failed if the whole mount was shut in its midst

Rank 3. Broke P58. Fixed.

**How it showed.** Another mount kept taking a user's right to search both a directory and the mount's root. Of about 4,000 preloaded creates, 421 made their file and then failed. No plain one did.

**Cause.** It was left of [preloaded-create-fails-after-effect](preloaded-create-fails-after-effect.md). The daemon makes the file, and the library then fetches it through the kernel, from its directory or from the root.
The kernel let it through neither. The call gave `ECONNABORTED`, which says that it may have taken effect.

**Fix.** The library then opens the root with `O_PATH`, which takes no right to it. The daemon looks the file's private name up from that descriptor, and passes back an `O_PATH` descriptor, which the thread opens through `/proc`.
So the open has the thread's own mount and credentials. The daemon finds nothing but the file that the thread has just made.

A daemon without `CAP_DAC_READ_SEARCH` is shut out like its user, and so [refuses a writable mount](../self-test.md). To show the kernel a wider mode for one thread is no way out, as all threads are checked by the same inode.

**Test.** `a_create_whose_file_has_been_seen_succeeds_though_the_whole_mount_is_then_shut`.
`a_daemon_that_lacks_a_capability_refuses_a_writable_mount_and_names_it`.

**Cost.** The socket has one more request, which only such a create sends.
