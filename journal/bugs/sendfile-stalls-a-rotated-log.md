# `sendfile` of a log that another node cuts stalls its appends

Rank 3. Breaks P7. Fixed for writes within the file in release 0.5, and for the rest in 0.6, but perhaps for a rare race. Found by an independent tester of the fixes of bytes and locks (a model).

**How it showed.** With no fault, appends on the sender's node stalled for 1 to 3.5 s, and `sendfile` gave `EINTR` without a signal.

**Cause.** A short fetch [waits until the kernel has the smaller size](splice-gives-zeros.md). A write kept every probe of the size out while it dropped its pages, and that drop waited for the fetch. After a second the fetch failed.

**Fix.** A write waits only for the probes that began before it, and keeps no later one out. A later probe's size includes the write. Beside steady overwrites, 19 of 286 calls through a read-only descriptor took a second before, and none of 2,329 since.

**Left by release 0.5.** An append [gives the kernel its old size back](sendfile-gives-zeros-beside-appends.md). By reading, the fetch then needs a second probe, while the first still waits for the fetch's page. Beside steady appends, 34 of 374 calls took a second before, and 104 of 1,052 since.
And a kernel takes no smaller size during its own truncation or `fallocate`. If that call lasts two seconds, `sendfile` gives `EINTR`. The only other answer would be zeros.

**Fix of the rest.** [A fetch that meets such a call is refused](../splices.md), and a second probe joins the first.

**Test.** A fetch that gives up says so in the log, and the tests count those lines. `a_fetch_that_finds_a_cut_and_a_write_to_its_page_do_not_wait_for_each_other` allows none in 60 rounds. `sendfile_is_not_interrupted_after_a_cut_during_its_own_mounts_allocation` and `…_truncation` fail on release 0.5.
`a_fetch_that_finds_a_cut_and_the_appends_of_its_mount_do_not_wait_for_each_other` stages the append. `no_fetch_stalls_beside_stats_and_appends_of_a_log_that_another_mount_keeps_cutting` runs the race of two probes, which it is too short to meet often. Neither was seen to fail without its fix.

**A last race.** That last test failed once, on a machine with ten times more threads to run than cores: one fetch gave up. A `stat` had dropped the last page and was about to notify the kernel of a larger size. A new fetch took that page, and found the next cut.
The kernel took the size and waited for the page. The fetch waited for a smaller size, and no cut may overtake a notification.
Ten runs on one core beside a spinner did not show it. With a pause of 3 ms planted before the notification, 2 of 24 runs did, each with that very state.

**Its fix.** A fetch that finds a cut is refused while such a notification is under way. `a_fetch_that_finds_a_cut_does_not_wait_for_a_growth_that_may_need_its_page` tests the decision.
A first try refused only a fetch that lacked the notification's last byte. It passed 39 runs with the planted pause, and then failed once on a busy machine, in a state that was not recorded. By reading, an append can leave the kernel longer than both the file and the notification.
By reading, the fetch's own correction could also turn into a growth, and wait for that fetch. It now only shrinks. No test stages that.

**Left.** The race is too rare for the runs since to show that it is gone, so the bug stays listed. A fetch that gives up now logs the state.

**Cost.** `EINVAL` can now also come beside a `stat` that finds the file longer just before a cut.
