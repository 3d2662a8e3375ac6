# Readers found zeros that nobody wrote

Rank 1. Breaks P40. Fixed.

**How it showed.** Readers of a log that their mount appended to, and another cut, found zeros within 70 rounds. So did a read that waited for its buffer during a cut, and one beside a writer that waited for a core.

**Cause.** Whenever the kernel lowers its size, it zeroes the rest of the last page, also under a read that is copying from it. Seven rules about the size had not stopped that, and none can.

**Fix.** `read` never goes through the page cache, and those rules are deleted.

**Test.** `reads_and_writes_never_go_through_the_page_cache`, `readers_of_a_file_that_is_cut_and_written_again_find_no_zeros` and `readers_of_a_log_that_another_mount_cuts_find_no_zeros_after_their_own_mounts_appends`.

**Cost.** As for [torn-cached-read](torn-cached-read.md).
