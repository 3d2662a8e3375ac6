# `syncfs` succeeds and saves nothing

Rank 3. Breaks P5, P13. Partly fixed.

**How it showed.** A program wrote a file, kept it open and called `syncfs`. The daemon was killed, and the file was empty.

**Cause.** `fuse_sync_fs` sends a request only if the connection has `sync_fs` set. Up to Linux 7.3 that is so only for virtiofs and
`fuseblk`, and the daemon hears nothing of the call.

**Fix.** The daemon answers `FUSE_SYNCFS`, and asks for it by `FUSE_HAS_SYNCFS`, which has been accepted for a later kernel. That has not
been run: no kernel at hand has it. The preload library catches `syncfs` and `sync`, and has the daemon commit every file. For a plain
program on today's kernels the one way left is to mount as `fuseblk`. That takes a block device for each mount, and its name would replace
the config's as the mount's source, by which every command and the library find the cluster. It was not taken.

**Test.** `a_preloaded_syncfs_saves_the_open_files`. `syncfs_saves_the_open_files` is expected to fail.

**Cost.** A preloaded `sync`, and any on a later kernel, waits for every Shoal mount of the node.
