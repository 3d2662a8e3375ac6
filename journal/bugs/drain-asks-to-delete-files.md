# A drain beside a server that was down asked to delete files

Rank 4. Fixed.

**How it showed.** An independent tester of the new fixes (a model) drained one of six object servers while another was down. The disks were 1% full, yet `status` said that they lacked room. No release had the bug.

**Cause.** A server with no report counts as having no room.

**Fix.** The drain still waits, and `status` names the server that it waits for.

**Test.** `a_drain_that_waits_for_a_silent_server_does_not_ask_to_delete_files`, which failed without the fix.

**Cost.** None.
