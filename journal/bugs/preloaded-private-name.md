# A preloaded create can leave its file open under a private name

Rank 2. Breaks P58. Fixed.

**How it showed.** The author of [the private name](preloaded-create-fails-after-effect.md) (a model) named it as a cost. If the directory is removed or shut in mid-call, `/proc/PID/fd` shows `.shoal-…`. The descriptor is that of the right file.

**Cause.** The daemon makes the file, and the library then opens it through the kernel. By then its own name may lead nowhere.

**Fix.** [Release 0.6 leaves every create to the kernel](../socket-makes-nothing.md), and has no private name.

**Test.** `a_new_file_is_open_by_its_own_name_though_its_directory_is_removed_in_mid_create`. It was an expected failure under release 0.5.
