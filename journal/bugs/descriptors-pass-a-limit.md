# Calls through a descriptor passed a limit on requests

Rank 4. Broke C3. Fixed. Found by an independent tester of jobs, limits and killed programs (a model).

**How it showed.** A loop of `fchmod` or of `lockf` on three mounts sent 13 times its limit of 40 requests a second. `futimens`, `ftruncate` and `fsetxattr` passed it too.

**Cause.** Requests were delayed only at a path's check of a directory, and before a read or a write.

**Fix.** The mount also delays the taking and testing of a file lock, `fallocate`, and a change of an open file's attributes by a call that has no path. The same loops now send 0.98 and 0.99 of the limit.

**Test.** `a_limit_on_requests_holds_a_job_that_names_no_path`.

**Cost.** Such a change waits [under the file's lock](limited-write-holds-its-file.md), as a write does.
