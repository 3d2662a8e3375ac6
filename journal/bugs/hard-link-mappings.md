# Two mappings of one file were different memory

Rank 2. Breaks P32, P34. Fixed.

**How it showed.** A program looked up one name of a file, and then opened and mapped another. A synced store through its first mapping was lost.

**Cause.** A thread that finds one file under two names in a row is shown a second inode, for the sake of `rename`. That had pages of its own.

**Fix.** Such an inode cannot be opened or truncated. The daemon answers `ESTALE`, and the kernel walks the path again and gets the file's own.

**Test.** `mappings_by_two_names_of_a_file_are_the_same_memory`.

**Cost.** One more walk. An `O_PATH` descriptor of such an inode gives `ESTALE` if it is opened again through `/proc`.
