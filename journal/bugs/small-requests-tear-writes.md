# A kernel that granted requests under 1 MiB tore long calls

Rank 2 (model-labelled). Broke P29, P39 and P95. Fixed in 0.6. Found by a review of release 0.5 (a model), by reading.

**Cause.** The daemon takes a request that is not full for the end of its call. From Linux 6.13 on, `fs.fuse.max_pages_limit` can make every request smaller than that.

**Fix.** The self-test reads the setting, and also sends a write of 1 MiB, since a container may hide the setting. It refuses a writable mount, and names the value to set.

**Test.** `a_kernel_that_grants_no_request_of_a_whole_mib_gets_no_writable_mount` shows the daemon a lower setting in a table of mounts of its own. No kernel was run with one.
