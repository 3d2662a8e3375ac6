# Two closes at once announced one version twice

Rank 3. Breaks no promise. Fixed.

**How it showed.** `the_servers_count_the_same_requests_as_from_a_real_mount` failed in 1 of 4 runs beside other tests: a write and its `close` had cost two `pages` requests.

**Cause.** A version counted as announced only once the answer had come. So each `close` until then sent a request of its own, and a child that another test starts closes a copy of every descriptor. That such a child was there is inferred.

**Fix.** Calls for one version share a request, and all wait for it.

**Test.** `two_closes_at_once_announce_their_version_once`.

**Cost.** None.
