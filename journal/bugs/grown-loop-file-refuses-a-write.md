# A loop device gave `EIO` at the former end of its file

Rank 4 (model-labelled). Fixed in 0.6. Found by a tester (a model) in [the refusal of calls in doubt](../callers-in-doubt.md), which no release had.

**How it showed.** Another node grew the file behind a loop device. The device's first write began at the former end, and was dropped: `fsync` gave `EIO`. One block further it succeeded.

**Cause.** The daemon took the write for an unseen append at an outdated size, and gave `EAGAIN`. A loop device does not try again.

**Fix.** A kernel thread names its offsets, so its write is not in doubt. That also covers nfsd. The threads of io_uring, which were the kernel's before Linux 5.12, stay in doubt. No such kernel was run.

**Test.** `a_loop_device_is_written_at_the_former_end_of_a_file_that_another_mount_has_grown`.
