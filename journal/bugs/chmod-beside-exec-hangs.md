# On Linux 6.1.176 a `chmod` and an `execve` hung past `SIGKILL`

Rank 2. Breaks P7, P53. Fixed.

**How it showed.** Programs read a log and called `execve`, beside a `chmod` of it. They hung within three programs. By the same means any user could hold up root's calls.

**Cause.** To find a descriptor, the daemon read `/proc/PID/syscall` of the file's openers. That waits for an `execve`, which on this kernel closes descriptors within its lock, and so waited for the `chmod`.

**Fix.** It reads that file only for the thread that asks.

**Test.** `to_put_a_size_right_the_daemon_asks_no_thread_for_its_call_but_the_caller`, on any kernel.

**Cost.** None.
