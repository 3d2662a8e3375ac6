# A slow scan tells a file twice that has replaced another

No bug, on a later reading (model-labelled): P126 compares `shoal du` with a walk of the tree, which can count that file twice too. [The semantics](../../docs/use/semantics.md) describe it, and a plain test holds it to that. It was listed as follows.

Rank 2. Breaks P126. Given up. The author of [the cure for quick scans](scan-counts-a-renamed-file-twice.md) (a model) found it by reading, and the simulator shows it.

**How it shows.** A scan has read the names `y` and `z` of a long directory. A job renames `y` onto `z`, and the scan comes to their inodes over 45 s later. Each name is told once, and both with the renamed file's attributes. So `shoal du` counts that file's size in place of the replaced one's.

**Cause.** The replaced inode has been freed, so `z` is looked up again.

**Tried in vain.** Without that second lookup the scan misses `z`, which was never absent. That is [a worse bug](scan-misses-a-replaced-file.md).

**Rejected.** `y` may have been told already, and cannot be taken back. To fail the directory would stop every slow `du` or purge of a directory in which jobs save by renames. To fetch all attributes with the names only moves the limit to directories whose fetch takes 45 s.
`du` on a local disk also counts the file twice if the rename comes between its two `stat`s.

**Test.** `a_slow_scan_keeps_a_replaced_name_and_tells_only_the_file_that_took_it_twice` has the staging of the former expected failure, which required that file once.
