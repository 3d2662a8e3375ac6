# A look into `/proc` that failed passed for "nothing there"

Rank 1 (model-labelled). Broke P13, P29 and P100. Fixed in 0.6. Found by a review of release 0.5 (a model).

**How it showed.** A program had mapped a file whose name is not UTF-8. Its append by io_uring then landed behind zeros, after another node had cut the file.

**Cause.** The `procfs` crate refuses all of `maps` for one such name, and the guard took that for a ring without appends. An audit found more of the kind, most of which take a daemon that has run out of descriptors.

| look | a failure passed for | now |
|---|---|---|
| A ring's entries, or their descriptors | no append | The write is refused at an outdated size. `maps` is parsed as bytes. |
| The stack of a truncation | a program's, so the kernel's own cut the file | `EAGAIN` |
| The stack of an empty `chown`, a `rename` or a removal | no such call | The call is taken to be one. |
| A long write's thread | one that has left, so the write was torn | The write stays open until a barrier or its limit. |
| A long read's length | a call of one request | The read is guarded as an unseen one, or ends short. |
| A sync's call | `syncfs`, which uses up a loss | The loss stays to be told. |
| A listing's call | a 64-bit program | `EIO` |
| A lock's call | a process's lock | It takes no part in the search for deadlocks. |
| Working directories | nobody's | All watches stay. |
| The way to an inode whose mode is outdated | an inode that the kernel has dropped | `EIO` |
| The kernel's size before a short fetch | a size that is small enough | The daemon goes by the largest that the kernel may hold, and refuses a `splice` in doubt with `EINVAL`. |
| Whether the reply to a `chmod` has landed | one that has, so its size could undo a later one | The daemon looks again, for up to 30 s. |
| The way to an inode whose size is in doubt | an inode that nothing leads to, so a `stat` left the kernel its old size | The same. A `stat`, sync or lock then gives `EIO`. |
| A caller's groups under `hidepid` | a thread that has ended | `EIO` |
| SELinux's policy, `protected_hardlinks`, `protected_regular` | none | the strictest |
| The kernel's version | an old one | It comes from `uname`. |

**Tests.** `a_ring_is_read_though_its_program_has_mapped_a_file_whose_name_is_any_bytes`, `a_daemon_that_has_run_out_of_descriptors_neither_truncates_nor_overwrites_by_mistake`, `a_late_reply_to_a_change_of_times_undoes_no_later_size_though_the_daemon_lacks_descriptors` and `a_threads_name_may_be_any_bytes`. The other rows rest on reading.

The first cure of the short fetch went by the last size that the daemon had sent. That is not the safe side: the kernel may have discarded that reply, and still hold a larger size.

The wait for a `chmod`'s reply came first, and its test still failed: the kernel discards a `stat`'s reply that the `chmod` has overtaken, and the correction of the size had given up at the same failed look.
A correction that only follows a refused write, a short fetch, a first open or another node's change still gives up after those 30 s, with no error.
