# A closed file kept its `flock`, outside the daemon's container

Rank 3. Breaks P43. Fixed. Found by an independent tester of the clients (a model).

**How it showed.** Eight programs each opened, locked and closed one file in a loop. Within a round all waited for a lock that nobody held, and so did other nodes.

**Cause.** A handle ends with two releases, the program's and its twin's. The daemon paired the two opens by their thread, which is 0 for all outsiders. Opens that overlapped swapped twins, so each handle lasted until the other's close.

**Fix.** Outsiders take turns, for each file, from the reply to an open until the open of its twin.

**Test.** `a_close_outside_the_daemons_container_ends_its_lock_though_others_have_opened_the_file_at_once` failed without the fix.

**Cost.** Outsiders' opens of one file follow each other by one crossing into the kernel. Other callers never wait.
