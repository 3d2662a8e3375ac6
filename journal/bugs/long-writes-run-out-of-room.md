# Waiting writes held the memory that a long write needed

Rank 2. Breaks P39. Fixed.

**How it showed.** One rank was in a write of 128 MiB when another node opened the file, and 300 more ranks then began writes of just over 1 MiB. The open stalled for 20 s, and read a part of the long write.

**Cause.** The 300 waited for the recall with all of their user's 256 MiB in the daemon. The recall waited for the long write, whose next request waited for memory.

**Fix.** Each user has 16 MiB more that only the further requests of long writes may take. Those requests wait for no write that holds the rest.
The study's patch let them pass uncounted. That was not taken, since each thread in a long write could then hold 1 MiB with no bound (P76).

**Test.** `a_large_write_goes_on_though_the_writes_that_wait_for_it_have_all_their_users_memory`.

**Cost.** At most 16 MiB for a user, and 64 MiB for all unprivileged users together.
