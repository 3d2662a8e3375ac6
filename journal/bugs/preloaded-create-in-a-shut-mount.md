# A preloaded create fails if the whole mount is shut in its midst

Rank 3. Breaks P58. Open.

**How it showed.** Another mount kept taking a user's right to search both a directory and the mount's root. Of about 4,000 preloaded creates, 421 made their file and then failed. No plain one did.

**Cause.** It is what is left of [preloaded-create-fails-after-effect](preloaded-create-fails-after-effect.md). The daemon makes the file, and the library then fetches it through the kernel, from its directory or from the root.
The kernel lets it through neither. The call gives `ECONNABORTED`, which says that it may have taken effect.

**Fix.** None has been tried.

**Test.** Expected to fail: `a_create_whose_file_has_been_seen_succeeds_though_the_whole_mount_is_then_shut`.

**Cost.** None.
