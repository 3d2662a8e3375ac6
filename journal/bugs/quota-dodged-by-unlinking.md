# Open, unlinked files counted for nothing

Rank 2. Breaks P55. Partly fixed.

**How it showed.** A user wrote, unlinked and kept open 25 files, and so held 150 MiB under a limit of 8.

**Cause.** A file stopped counting with its last name. Opens are not logged, and it is kept for 45 s for readers that nobody knows of, which a user who makes room must not have to wait for.

**Fix.** A client tells the shard of the unlinked files that it has open, and of their last close, and they count meanwhile. It does so before its own `unlink` or `rename` returns, and in its reports every 10 s.

**Left.** A file that another node unlinks is free until that report. It then counts, also past the limit, so the gain is what can be written in 10 s. To close that, a shard would have to hear of every open and close, or
keep a refusal waiting for 10 s. Neither has been tried. A review found two more ways. Another thread's write can land between an `unlink` and its report (1 of 65 tries). And each open renews the 45 s, while a brief one is never reported, so `O_PATH` and an open every 20 s
keep a file for nothing. Such a descriptor is now reported if its own mount unlinks the file, but not if another does. An open that renews the grace could be made to need the allowance.
Extended attributes still count for no bytes; a limit of inodes bounds them.

**Test.** `an_open_file_counts_until_its_last_close_though_its_name_is_gone` fails without the fix. `an_open_file_counts_though_another_mount_has_unlinked_it` is the expected failure.

**Cost.** A new query and a record, at level 3. A client with a file open under a quota of bytes looks a name up before it unlinks or replaces it. An open, unlinked file costs two requests and two records. Its room comes back a
moment after its last close.
