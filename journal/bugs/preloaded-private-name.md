# A preloaded create can leave its file open under a private name

Rank 2. Breaks P58. Open.

**How it showed.** The author of [the private name](preloaded-create-fails-after-effect.md) (a model) named it as a cost. If the directory is removed or shut in mid-call, `/proc/PID/fd` shows `.shoal-…`. The descriptor is that of the right file.

**Cause.** The daemon makes the file, and the library then opens it through the kernel. By then its own name may lead nowhere.

**Fix.** None was tried. To leave creates to the kernel would cure it, but break P129: the kernel makes one directory's files one at a time.
Left to try: the daemon could make the file within the lookup of the library's open, which holds the directory's lock only shared. The kernel would then have the name and the descriptor first, and would keep a killed program.

**Test.** `a_new_file_is_open_by_its_own_name_though_its_directory_is_removed_in_mid_create`, an expected failure.
