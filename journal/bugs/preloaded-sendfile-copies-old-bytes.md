# A preloaded `sendfile` copied old bytes

Rank 2. Breaks P5, P132. Fixed.

**How it showed.** An independent tester of the connectors (a model) had another node overwrite a file and close it. A preloaded `sendfile`, `splice` or `copy_file_range` from a read-only descriptor gave 5,000 old bytes of 9,000.

**Cause.** The library brought the kernel's size and pages up to date only for a descriptor that was open to write too.

**Fix.** It does so for every descriptor of a regular file.

**Test.** `sendfile_and_its_like_reach_what_another_mount_has_appended`, whose new read-only cases failed without the fix.

**Cost.** One `fstat` for each such call from a read-only descriptor.
