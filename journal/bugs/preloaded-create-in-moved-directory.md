# A preloaded create in a moved directory was open under a private name

Rank 3. Breaks P58. Fixed.

**How it showed.** Random calls with the library were compared with a local disk. After another mount had moved a directory, `/proc/self/fd` named a new file
in it `.shoal-…`, in the mount's top.

**Cause.** The kernel knew the directory by an alias. The library took that for another directory, and fetched the file by its private name.

**Fix.** If the kernel shows an alias, the library asks for the real number.

**Test.** `a_file_that_is_made_in_a_moved_directory_is_open_under_its_own_name`.

**Cost.** One `stat` for each open in such a directory, until the thread holds it.
