# Undelete preferred an older directory's file

Rank 2. Breaks P114. Fixed in part. Found by an independent tester of the fixes to undelete (a model).

**How it showed.** A user set a directory aside, made and removed another of its name, and put the first back. A file had been deleted in both. The older one came back.

**Cause.** The walk took the directory that has the name now for the latest.

**Fix.** The walk trusts that order only if the directories' ids show that they were made in it. Otherwise the servers' wall clocks decide between two directories, and [ranks](undelete-picks-an-older-file.md) within one.

**Test.** `the_latest_file_comes_back_though_an_older_directory_has_the_name_again`.

**Left.** No log orders the changes of two directories. So after such renames a wrong wall clock can still give the older file, and so can a deletion in an old directory after one in its successor. A second undelete brings the other file. `the_latest_file_comes_back_though_two_directories_have_swapped_twice` is expected to fail.

**Rejected.** Wall clocks between all directories of a name. A plain `rm -r` and `mkdir` would then rest on them too.
