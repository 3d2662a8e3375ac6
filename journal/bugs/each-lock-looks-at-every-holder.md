# Each lock looked at every holder of its file

Rank 3. New in the work on 0.6, and in no release. Fixed.

**How it showed.** A tester's script of 0.3 takes 72,000 shared `flock`s on one file, as HDF5's readers do. The first 20,000 took over 150 s, twice. Release 0.5 took 42 s for all.

**Cause.** The fence by user asked every handle of the file whether it still had a lock, after each lock and each `close`. An `fcntl` lock can end through another handle, but a `flock` cannot.

**Fix.** It asks only the call's own handle, and those that have had an `fcntl` lock.

**What is left.** Many `fcntl` holders of one file on one node still cost that look.

**Test.** `a_call_looks_at_no_other_handles_flock_and_the_last_unlock_ends_the_fence` counts the looks. `an_fcntl_lock_that_ends_through_another_handle_ends_the_fence_for_later_changes_only` holds what the fix must keep.
A second reader (a model) followed each way in which a `flock` ends, and found none that passes its own handle's call or release.
