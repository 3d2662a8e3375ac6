# `syncfs` succeeds and saves nothing

Rank 3. Breaks P5, P13. Given up for programs without the preload library.

**How it showed.** A program wrote a file, kept it open and called `syncfs`. The daemon was killed, and the file was empty.

**Cause.** `fuse_sync_fs` sends a request only if the connection has `sync_fs` set. Up to Linux 7.3 that is so only for virtiofs and
`fuseblk`, and the daemon hears nothing of the call.

**Fix.** The preload library catches `syncfs` and `sync`, and has the daemon commit every file. The daemon also answers `FUSE_SYNCFS`, and asks for it by `FUSE_HAS_SYNCFS`, which has been accepted for a later
kernel. No kernel at hand has that. Two ways for today's kernels were tried on 7.3, each with a small FUSE server of its own:

- **A dirty page as a tripwire.** `syncfs` starts its write-back and does not wait: it returned in under 10 ms, while the server took 2 s to answer. FUSE sets `SB_I_NO_DATA_INTEGRITY`, for which `sync_inodes_sb` only wakes the flusher.
  A dirty *inode* would be waited for, but FUSE dirties one only with `writeback_cache`, under which the kernel ignores other clients' sizes.
- **`fuseblk` on a loop device.** The request came, and `syncfs` waited for it. But such a mount's last `umount` waits for `FUSE_DESTROY`, which cannot be interrupted: with the server stopped, `umount -l` hung past `SIGKILL`.
  No option turns that off. Every `sync` on the node would also wait for a stopped daemon. A paused mount is a fault that we promise to bear, so this is worse than the bug. It also takes root, and changes the mount's type.

**Test.** `a_preloaded_syncfs_saves_the_open_files`. `syncfs_saves_the_open_files` is expected to fail.

**Cost.** A preloaded `sync`, and any on a later kernel, waits for every Shoal mount of the node.
