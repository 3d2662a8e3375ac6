# After `umount -l` a moved directory gave `ESTALE`

Rank 4. Broke P22. Fixed, but for a place that is shut.

**How it showed.** The page of [moved directories](moved-directory-parent.md) named it as a limit, and a reader of the journal (a model) listed it.

**Cause.** The kernel follows a move when the daemon looks the new place up, and the daemon had no path to a detached mount.

**Fix.** It now [borrows a way in](stale-mode-detached.md) from a program in its own PID namespace.

**What is left.** Under `squash_root`, the new place may be shut to both root and the caller. The daemon then has nobody in whose name it could look that up. No cure was tried for this.

**Test.** `a_working_directory_follows_its_move_on_a_mount_that_has_been_detached`, which gave `ESTALE` without the fix.
Expected to fail: `a_held_directory_can_be_used_after_its_move_to_a_place_that_is_shut_to_a_squashed_root`.

**Cost.** On a detached mount, each try of a move searches `/proc`.
