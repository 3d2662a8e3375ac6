# Anybody on a server could read everybody's files

Rank 1. Breaks P50. Fixed.

**How it showed.** A stranger found the bytes of two 0600 files in the servers' logs and fragments.

**Cause.** Data folders were made 0755, and their files 0644.

**Fix.** A server closes its folder to other users at each start, be it new or old. The unit has `UMask=0077` too.

**Test.** `a_directory_is_closed_to_other_users_whether_it_is_new_or_old`.

**Cost.** A server does not start on an open folder whose mode it may not change. It says what to do.
