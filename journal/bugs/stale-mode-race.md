# The kernel checked a call by the mode from before a `chmod`

Rank 3. Broke P50. Fixed.

**How it showed.** Beside a starved thread and a paused daemon, 5 to 10% of opens went by the old mode. A stranger opened a FIFO
of mode 0700.

**Cause.** The kernel discards the attributes in a reply if it has taken another since it made the request, even an older one. It
then checks by what it holds.

**Fix.** When the daemon finds that an inode's owner or mode has changed, checks of that inode wait while it makes a `stat` of its
own, by file handle, until it sees that the kernel holds the new ones. From then on it is the older replies that are discarded.

That takes `CAP_DAC_READ_SEARCH` and kernel stacks. A daemon without them [refuses a writable mount](../self-test.md), and its read-only one promises only what `kernel_cache` does.

**Test.** `a_check_goes_by_the_latest_mode_though_the_kernel_discards_the_reply_that_has_it`. It has the reply discarded by
another thread's question about an ACL, as no test can hold a reply up for sure.
`a_daemon_that_lacks_a_capability_refuses_a_writable_mount_and_names_it`.

**Cost.** About five more messages to the daemon for the first check after another client's `chmod` or `chown`. A mount that has been detached needed [a cure of its own](stale-mode-detached.md).
