# A daemon that ran out of descriptors ended a fence for good

Rank 1 (model-labelled). Broke P45 and P46. Fixed in 0.6. Found by a tester (a model) in [the fence by user](../fence-by-user.md), which no release had.

**How it showed.** A user's lock went with its daemon, and the next daemon fenced that user. Its limit of descriptors was then lowered for one second. From then on the holder's changes succeeded.

**Cause.** Records that could not be read passed for none, and the daemon forgot their mount. By reading, a lock was also granted if its record could not be written, so the next daemon would have fenced nobody.

**Fix.** While the records cannot be read, everybody is fenced. A lock whose record cannot be written gives `ENOLCK`, unless an operator has removed the records' folder.

**Test.** `a_daemon_that_runs_out_of_descriptors_ends_no_fence_and_grants_no_unrecorded_lock`.
