# The preload library kept a dead mount's fence up

Rank 3 (model-labelled). Breaks P44, P58. Fixed in 0.6.

**How it showed.** In [a promise check](../results/promise-checks-0.6.md), root and the users who had held locks got `EIO` on two new mounts for over 50 s after the record's last descriptor of the old mounts was closed.
To repeat it, let a preloaded program open and close a file 200 times and then idle. Take a lock in another program, restart the daemon, and end the holder. Root's `mkdir` gives `EIO` until the preloaded program ends. Without the library it succeeds.

**Cause.** From its 32nd open on, a thread kept up to four directories open by `O_PATH` (`bypass/src/directories.rs`). Those kept the dead mount in use, and [the fence lasts as long](fence-outlasts-its-holder.md).

**Fix.** The library keeps no directory. Once the daemon has found a file, the kernel opens it by the program's whole path.
The daemon could instead have passed over `O_PATH` descriptors. That was not built: the kernel's word that a mount is out of use is exact, and a search of `/proc` is not.

**Test.** `a_preloaded_program_that_has_closed_its_files_keeps_no_fence_up`.

**Cost.** The directories did serve: they spared a busy thread's opens the kernel's walk. A preloaded open that succeeds now takes that walk, as a plain one does. An open of an absent name, and the `fstat` after an open, are still answered in the process.
