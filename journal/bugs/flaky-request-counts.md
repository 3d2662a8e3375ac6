# Tests that counted requests failed now and then

Rank 4. Breaks P168. Partly fixed.

**How it showed.** CI failed at `an_idle_client_sends_nothing_and_then_revalidates_a_shard_with_one_request`. `the_servers_count_the_same_requests` once had an extra `getattr`, and a test of preloaded listings failed one run in five beside other mounts. A reader of the tests (a model) named likely causes, and a dozen tests with the same weakness.

**Cause.** The tests took a lease to last a second. Since release 0.4 it ends with its leader's own, after about 0.7 s or less, and its renewal begins 0.4 s before that. Stalling the test's process for 0.3 to 0.45 s failed the first test in 2 of 4 runs, with one renewal. Stalling the metadata servers failed none in six runs.
Any mount in the machine's namespace clears the preload library's answers, so other tests' mounts disturbed the third.
A lapsed lease was the guess for the extra `getattr`, and that was wrong. It came once more after the fix, within a measured lease, in a listing at a load of several hundred; 17 further runs passed. A hint of the next name that is lost at its limit of 100 ms would explain it. That is unproven, and open.
`the_names_of_queued_mkdirs_are_looked_up_while_they_wait` required 50 requests ahead of the calls, in one of 100 rounds. But lookups that are made ahead share about four requests, so it passed only in a round where that sharing had failed. Lost hints were a wrong guess here. It and its like for creates now hold the mount until all threads wait, and allow at most 10 lookups that were not ahead. They pass in the first round, and count 99 with the looking ahead taken out.

**Fix.** Five tests that count over time moved to the simulator's clock (`testing/sim/src/requests.rs`), with exact counts. The others ask each shard how long its lease is (`LeaseWindow`), and count only a trial that fitted into it. The listing's test has a namespace of mounts of its own, and its retry is gone.

The extra `getattr` did not come back in twelve runs with paused servers, a paused daemon, a paused test, or one core. But a program that called `stat` on the mount point every 150 ms made the counts differ in all ten scenes, each time by fewer requests.
So the tests that compare with a real mount now run in a process with its own namespace of mounts. The load generator's calls come from a child with one thread, whose memory no other thread can lock against the hint. That second cause was not staged.

**Test.** Those tests themselves.

**Cost.** None.

**Since release 0.6** no such test repeats without end. Three of `library::requests` count on the simulator's clock, and the count of recalls needs no window. The rest need a real kernel, and fail after 100 windows in a row that were too short.

`the_servers_count_the_same_requests` still saw one question more from the real mount, at loads of over 200. It now repeats such a scene, at most five times in all and only if threads have waited for a CPU. Each scene must then match exactly. The cause is still unproven.
