# A job that had inherited a `flock`, and opened the locked file, was not fenced

Rank 2. Breaks P45, P46. Fixed.

**How it showed.** An independent tester of the clients (a model) ran `flock FILE sh -c 'job FILE &'`, and had its node evicted. The job then overwrote what the lock's next holder had saved, in 2 of 2 runs.

**Cause.** The fence took a process for a bystander if it or an ancestor had opened any sound handle of the file.

**Fix.** It counts. If the process and its ancestors have more open files of the inode than they have opened sound handles, one is inherited. `kcmp` tells duplicates apart.

**Left.** By reading: a sound handle that the job has passed on and closed still counts, and so hides the lost one. Without `kcmp`, or while an ancestor is stuck in `execve`, the old rule holds.

**Not taken.** The daemon could copy the descriptor and learn its handle by an `ioctl`. Its close of the copy would be a flush, which takes errors that are due to the program.

**Test.** `a_job_that_has_outlived_its_script_is_fenced_though_it_has_opened_the_locked_file_too` failed without the fix.

**Cost.** While a lost lock is open, the ancestors of a process that has that file open have their descriptors read too. [A bystander](bystander-fenced.md) is now fenced if the opener of any one of its descriptors of the file is gone.
