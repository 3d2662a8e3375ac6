# `shoal local` trusted links that a stranger could have moved into an open folder

Rank 2. Breaks P50. Fixed.

**How it showed.** It used a `log/` that all could write to, though `meta0.log` in it was root's symlink or hard link to another file. It also took a `run/` with a record
that all could write to. This was found by reading, and shown by the test.

**Cause.** The cure for [open folders](local-refuses-open-folders.md) looked only at who owned each entry. But whoever may write to a directory can move a name of
root's into it from another that they may write to, and a hard link has its file's owner.

**Fix.** A directory that others may write to is refused if it holds a symlink, a file with several names, or a file that all may write to. Plain files and directories
of the caller's were trusted there until [a later cure](local-trusts-renamed-files.md).

**Test.** `an_open_folder_with_links_or_open_files_of_our_own_in_it_is_refused`.

**Cost.** Such a folder needs a `chmod go-w` first.
