# `shoal local` refused folders that no stranger had touched

Rank 2. Breaks no listed promise. Fixed.

**How it showed.** It refused the caller's own empty folder with mode 775, 777 or 1777, such as one made under umask 002 or a new tmpfs. It also refused
any folder below two directories of one user's, if the outer had mode 775. A cluster whose folder was opened later could not be taken down.

**Cause.** The cure for [a stranger's folder](local-up-in-a-strangers-directory.md) took a folder that others may write to for one that they had written to.

**Fix.** Such a folder is closed to others' writes, and is used if all in it is then the caller's or root's. `/tmp`, `/var/tmp` and `/dev/shm` themselves are
still refused. A directory is no stranger to a parent of the same owner.

**Test.** `an_open_folder_with_nothing_of_a_strangers_in_it_is_closed_and_used`.

**Cost.** `shoal local` changes the mode of such a folder, so other users can no longer make files at its top.
