# `drain --wait` waited for ever for a drain that could not end

Rank 3. Breaks no promise. Fixed.

**How it showed.** On eight object servers in four hosts, the drain of the fourth host's only disk had not returned after 200 s. Groups never narrow, and the other hosts had no room for seven positions.
With three metadata servers it would not even have had a reason to print.

**Cause.** The command waited until the server was empty, whatever the managers could do.

**Fix.** It fails once the drain has stood still for 15 s with nothing under way, and says to add a server or to resume. The drain stays ordered. It also ends if somebody resumes the server.
The absence of a drained server that is gone or in maintenance does not count as under way: it did at first, and the wait then had no end.
The command's example of `maintain` now names a domain, as the guide's does.

**Test.** `the_wait_for_a_drain_that_takes_another_server_ends_and_says_so` and `no_drain_waits_for_the_return_of_a_server_that_is_drained`.

**Cost.** A script that starts `drain --wait` and adds the new server over 15 s later must ask again.
