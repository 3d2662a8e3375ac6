# Wrong reads for over 10 s cut sound entries off the log for good

Rank 1. Breaks P13, P66. Fixed. Found by a model that read the journal for open risks.

**How it showed.** By reading [an earlier cure](misread-cuts-the-log.md), and then in a test that garbles the reads of the newest log file throughout a start. The host's mark stopped the replica, but the entries were gone. On all members at once, that loses acknowledged changes.

**Cause.** No number of readings tells a torn or rotten end from a misread one, and the cut was made in place.

**Fix.** A start cuts a copy of the newest file, and keeps the original log by hard links. Unless the mark shows that no synced entry is missing, the original moves to `damaged/`. The operator's `damaged/restore` puts it back, as it does other logs.
A disk with no room for the copy frees none before its log is open. There the start rehearses the cut without changing a file, and cuts in place only if the mark shows that nothing synced would go. Otherwise it waits for room, and reads again every 30 s.

**Test.** `a_log_that_is_misread_for_long_is_kept_whole_and_can_be_put_back`, `a_server_without_its_mark_keeps_the_uncut_log`, `a_server_on_a_full_disk_keeps_the_uncut_log`, and `a_torn_end_that_was_never_synced_leaves_nothing_aside_and_takes_no_room`.

**Cost.** A start after a torn write copies the newest files, of about 32 MiB at most, and takes 0.25 s more. On a full disk, a server with a rotten end, or with a torn end and no mark, waits until an operator frees that much.

**Not chosen.** Setting the whole log aside would cost a lone server all its metadata for one rotten bit near the end.
