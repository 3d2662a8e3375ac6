# A sandboxed program could not open an old file with `O_CREAT`

Rank 3. Breaks P2, P24. Fixed.

**How it showed.** Under a Landlock rule that forbids only making files, `open(O_CREAT)` of another node's file gave `EACCES`. That was never released. With `O_EXCL` the call gave `EACCES` in place of `EEXIST`.
A root without `CAP_DAC_OVERRIDE` met the same in another user's directory.

**Cause.** The daemon [answers the lookup before a create with "absent"](../real-programs.md#guesses), and lets the create find out. If the kernel has refused the create, it makes the same lookup and sends no create.

**Options.**

| guess only if | verdict |
|---|---|
| The thread has neither `no_new_privs` nor `CAP_SYS_ADMIN`, one of which Landlock needs | Not built. Ranks in containers and root's would lose the saved request. It misses AppArmor, and a root that confines itself and then drops its capabilities. |
| The daemon could make the file during the lookup | Not built. That would go round the sandbox. |
| **The kernel has just checked the directory's mode outside a path's walk** | Chosen |

**Fix.** `may_o_create` runs just before the lookup, and only on a writable mount. It asks Landlock and AppArmor, then checks the directory's mode, and then asks SELinux. The check of the mode sends a request for attributes, whose purpose the daemon reads anyway.
So that request proves that nothing before it has refused. The daemon checks the mode itself, now with root's capability. On a node with an SELinux policy it guesses only for unconfined domains. AppArmor and SELinux were not run.

A BPF program at the hook `inode_create` comes after the check too, and cannot be seen. That is [a known issue](../../docs/known-issues.md#wrong-errors).

**Test.** `no_name_is_taken_for_absent_for_a_program_that_may_write_but_not_create`. The tests of real programs' requests show that the guess is still made.

**Cost.** A program that SELinux confines pays a lookup for each create. Others gain: the daemon no longer reads their namespaces and tables of mounts, and a read-only bind mount elsewhere no longer costs them the guess.
