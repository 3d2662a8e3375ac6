# Undelete told an owner that nothing was kept

Rank 4. Breaks P116. Fixed. Found by an independent tester of undelete, quotas and scans (a model).

**How it showed.** One user removed a shared directory with another's files in it. The second user was told that nothing of theirs was kept.

**Cause.** The walk passed in silence over a directory that its caller might not restore, list or search.

**Fix.** The walk goes on through removed directories without restoring them. If it finds a file of the caller's, it names the directory that stands in the way, and says who can restore that. It also names each directory that it may not list. The command then fails.

**Test.** `an_owner_is_told_which_directory_stands_in_the_way`.

**Cost.** A user's walk reads others' removed trees below the path. An undelete above another user's private directory now exits 1.

**Rejected.** Restoring the other user's directory. It would undo what that user may have deleted on purpose, in that user's name.
