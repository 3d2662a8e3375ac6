# A preloaded create made its file and failed

Rank 1. Breaks P2, P58. Fixed.

**How it showed.** Another process saw the file, and removed or shut its directory. The create then gave `ENOENT` or `EACCES`. The
history of one failure of `histories_of_preloaded_and_plain_processes_together_are_linearizable` fits this.

**Cause.** The daemon made the file, and the library fetched it by walking the path again. It returned that walk's error.

**Fix.** [Release 0.6 leaves every create to the kernel](../socket-makes-nothing.md). The rest of this page tells of release 0.5.

If a new file cannot be fetched from its directory, it is fetched by a name that is private to the thread, from the
mount's root. An old file is left to the kernel, as nothing has been done yet. The user's share of handles is charged before the
create, and a stopped thread's file no longer lapses after 60 s. One way is left: another thread can take the process's last
descriptor between the create and the fetch (`EMFILE` or `ECONNABORTED`). A spare descriptor would not do, as no call opens a file into a number that is in use. [A mount that is shut in mid-call](preloaded-create-in-a-shut-mount.md) has a cure of its own.

The kernel's `do_sys_openat2` takes the number before it makes the file. So a process whose lowest free descriptor is within 64 of its limit leaves its creates to the kernel. What is left takes other threads that
use up all the numbers above that one during one create, or a lowered limit. Only an end of preloaded creates would close that.

**Test.** `a_create_whose_file_has_been_seen_succeeds_though_its_directory_is_then_removed_or_shut`. The tests now load the
library as it is shipped.
`a_create_with_few_descriptors_to_spare_succeeds_though_those_are_then_taken`.
Expected to fail under release 0.5, and now a plain test: `a_create_that_has_made_its_file_succeeds_though_the_descriptors_then_run_out`.

**Cost.** One more `getrlimit` for each create. Such a file shows under its private name in `/proc/PID/fd`. The socket's version is 4: a library and a daemon of
different releases leave all calls to the kernel, and so do `shoal rm` and `shoal purge`.
