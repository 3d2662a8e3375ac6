# The preload library keeps a dead mount's fence up

Rank 3 (model-labelled). Breaks P44, P58. Open.

**How it showed.** In [a promise check](../results/promise-checks-0.6.md), root and the users who had held locks got `EIO` on two new mounts for over 50 s after the record's last descriptor of the old mounts was closed.
To repeat it, let a preloaded program open and close a file 200 times and then idle. Take a lock in another program, restart the daemon, and end the holder. Root's `mkdir` gives `EIO` until the preloaded program ends. Without the library it succeeds.

**Cause.** From its 32nd open on, a thread keeps up to four directories open by `O_PATH` (`bypass/src/directories.rs`). Those keep the dead mount in use, and [the fence lasts as long](fence-outlasts-its-holder.md).

**Way round.** End the processes that the mount's log names, or remove the folder of records.

**Fix.** None was tried. The library could keep no directory, or the daemon's search could pass over `O_PATH` descriptors, which can hold no lock.

**Test.** None.
