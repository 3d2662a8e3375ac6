# A check went by the mode from before a `setfacl` and the list from after

Rank 2. Breaks P51. Fixed.

**How it showed.** A FIFO had mode 0666 and a list that shut one user out. Another mount kept exchanging that for mode 0600 and no list. The user's fifth open succeeded.

**Cause.** The kernel reads the mode, and then asks for the list. If there is one it goes by that alone. If there is none it goes by the mode that it has read.

**Fix.** If an inode has had a list while the kernel has held it, a check is given the present mode as a list. `getxattr` is still told that there is none.
Only the kernel's stack tells the two apart, so this takes root's capabilities, as [the cure for an old mode](stale-mode-race.md) does.

**Test.** `one_whom_both_shut_out_opens_no_fifo_while_its_list_gives_way_to_a_mode`, also in `make test-kernel`. On Debian's Linux 6.1 it failed 4 times of 4 until a check was known by `generic_permission` too.

**Cost.** One more look at a stack for each check of such an inode.
