# Tests that counted requests failed now and then

Rank 4. Breaks P168. Partly fixed.

**How it showed.** CI refused a submission for `an_idle_client_sends_nothing_and_then_revalidates_a_shard_with_one_request`. `the_servers_count_the_same_requests` once had an extra `getattr`, and a test of preloaded listings failed one run in five beside other mounts. A reader of the tests (a model) named likely causes, and a dozen tests with the same weakness.

**Cause.** The tests took a lease to last a second. Since release 0.4 it ends with its leader's own, after about 0.7 s or less, and its renewal begins 0.4 s before that. Stalling the test's process for 0.3 to 0.45 s failed the first test in 2 of 4 runs, with one renewal. Stalling the metadata servers failed none in six runs.
Any mount in the machine's namespace clears the preload library's answers, so other tests' mounts disturbed the third.
A lapsed lease was the guess for the extra `getattr`, and that was wrong. It came once more after the fix, within a measured lease, in a listing at a load of several hundred; 17 further runs passed. A hint of the next name that is lost at its limit of 100 ms would explain it. That is unproven, and open.
`the_names_of_queued_mkdirs_are_looked_up_while_they_wait` also needs such hints. It failed once at a load of 130, where a build without the cures needed many rounds too.

**Fix.** Five tests that count over time moved to the simulator's clock (`testing/sim/src/requests.rs`), with exact counts. The others ask each shard how long its lease is (`LeaseWindow`), and count only a trial that fitted into it. The listing's test has a namespace of mounts of its own, and its retry is gone.

**Test.** Those tests themselves.

**Cost.** None.
