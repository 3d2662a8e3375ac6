# A job that had inherited a `flock`, and opened the locked file, was not fenced

Rank 2. Breaks P45, P46. Fixed.

**How it showed.** An independent tester of the clients (a model) ran `flock FILE sh -c 'job FILE &'`, and had its node evicted. The job then overwrote what the lock's next holder had saved, in 2 of 2 runs.

**Cause.** The fence took a process for a bystander if it or an ancestor had opened any sound handle of the file.

**First fix.** The fence counted open files against sound handles. A sound handle that the job had passed on and closed still counted, and so hid the lost one. So did two other kinds.

**Fix.** The daemon [asks each descriptor for its handle](orphan-slips-through-the-count.md). That page has the cost.

**Test.** `a_job_that_has_outlived_its_script_is_fenced_though_it_has_opened_the_locked_file_too` failed without any fix, and `a_job_is_fenced_that_has_passed_on_and_closed_a_descriptor_of_its_own` with the first.
