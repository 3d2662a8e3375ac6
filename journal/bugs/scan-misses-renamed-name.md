# A scan saw a renamed file twice or never

Rank 2. Breaks P4, P125 and P126. Fixed.

**How it showed.** [The scan's design](../scan.md) had accepted it, and a reading of the code (by a model) listed it as a broken promise. The test shows it.

**Cause.** A split or long directory was read a page at a time, each at another instant.

**Fix.** Such a directory is read from a listing's snapshot. A file that moves between two directories can still be told twice or never, as by `find`: that would take a snapshot of the whole tree. `fsck` keeps the cursors, since it only gives paths to damaged files and must pass where root is squashed.

**Test.** `a_file_that_is_renamed_within_a_long_directory_comes_once`. A test that a scan lists no directory now asks that of small ones only.

**Cost.** Such a directory's inodes take a second request for each page. Its names take the user's memory and local disk for listings, and do not yield to jobs. Speed was not measured.
