# A descriptor cannot be linked, though its file has a name

Rank 4. Breaks P2. Open.

**How it showed.** The author of [a related cure](link-beside-its-own-nodes-rename.md) (a model) suspected it by reading. The test now shows it: another node gives a file its second name between this node's lookup and its `unlink` of the first, and `linkat` of a descriptor gives `ENOENT`.
Under `fs.protected_hardlinks` a plain file is not affected, since the kernel then asks for its attributes first. The test therefore uses a setuid file.

**Cause.** The kernel counts its own copy down from one link to none, and `vfs_link` refuses by that copy. Any `stat` or lookup mends it.

**Fix.** None was tried. The reply to an unlink would have to tell the count that is left, so that the daemon could bring the kernel up to date before it answers.

**Test.** `a_descriptor_can_be_linked_whose_file_another_mount_has_linked_in_the_midst_of_an_unlink`, an expected failure.
