# A jump out of a preloaded open left its name behind

Rank 2. Breaks P2, P58. Fixed.

**How it showed.** An alarm's handler left a slow `open` by `siglongjmp`. The thread's `stat` then found the file 3 s after its
unlink.

**Cause.** The daemon kept the file for a fetch that never came, and answered the thread's lookups from it.

**Fix.** Signals are blocked while a thread is inside the library.

**Test.** `a_jump_out_of_a_create_leaves_no_name_behind`.

**Cost.** Two more system calls for each replaced call. A signal waits for the call, as it does without the library. `SIGKILL`
does not.
