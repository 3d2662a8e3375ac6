# A call that begins before its mount has heard of its eviction fails

Rank 2. Breaks P44. Fixed.

**How it showed.** A script that had lost nothing called `flock` just as its paused and evicted mount woke, and got `EIO`. That failed a test now and then.
In the simulator, a write or a truncation that began as its client woke from a pause of 40 s failed too, through a descriptor that had had no lock and nothing unflushed.

**Cause.** The call was made in the session that had ended. A call by a path asks a shard first, and so finds out. One through a descriptor does not, and a write under an old write lock asks nobody.

**Fix.** A lock is asked for again in the next session, unless its descriptor or its process has lost one: a grant that nobody heard has guarded nothing.
A mount that wakes from a pause of 20 s waits for the answer to a heartbeat before it begins a change. At first any mount waited that had heard nothing for 20 s,
and each request by itself, so one long write on a mount that was cut off took many minutes.

A change that is sent within moments of a `shoal evict`, or by a mount that is cut off, still gives `EIO`, as [the semantics](../../docs/use/semantics.md#after-an-eviction) say. The mount cannot tell it
from one that was applied just before the eviction, whose answer is lost. To repeat it could apply it twice.

**Test.** In the simulator, `a_lock_that_was_asked_for_in_a_session_that_had_ended_is_taken_in_the_next` and `a_client_that_wakes_evicted_begins_no_change_in_its_old_session`. Both fail without the fix.
`a_client_that_is_cut_off_holds_its_writes_back_only_once_and_only_after_a_pause` bounds the wait.
On a mount, `a_lock_that_is_asked_for_before_the_mount_has_heard_of_its_eviction_goes_only_to_the_innocent` failed in two runs of four.

**Cost.** After a pause of 20 s, changes wait for a round trip, or until 15 s after the pause if no server answers. That goes for a write too, which was buffered at once.
