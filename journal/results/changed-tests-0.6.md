# Tests and scripts that release 0.6 has changed

**A record, and no decision.**

A model that wrote none of the cures read every changed test between 44b707c5 and the commit that added this page. It asked whether a decision needs the change, and whether the replacement is as strict. The verdicts are model-labelled. Every run was made once, on a busy machine.

## Scripts that require what a decision ends

| script | why it cannot hold | what stands for it |
|---|---|---|
| `hung-disk-hangs-closes --pair` | A pool of two confirms no write without both servers. | `with_one_of_two_servers_down_no_write_is_confirmed`: `EIO` after 120 to 130 s. `no_write_stays_with_a_stalled_server_that_the_map_calls_down`, on three and six. |
| `vouch-wipes-the-current-disk` | It reads before the repair, so all 24 reads wait. A copy that repairs first holds. | `after_a_vouch_for_two_empty_disks_programs_wait_for_the_repair_and_find_every_file`, whose current disk now starts 8 s late too |
| `unlink-before-repair-loses-a-file` | Its job waits for the repair, which it runs only afterwards. | `no_job_reaches_a_name_that_a_vouch_has_brought_back_before_the_repair`, and `an_unlink_before_the_repair_destroys_no_file_under_its_other_name` |

The next scripts keep a lost lock of root's, and then require that root can write on that mount. [The fence by user](../fence-by-user.md) ends that. Each holds on a copy whose probe may get `EIO`, but for the one that is marked.

| script | what stands for it |
|---|---|
| `lost-lock-counter` | `a_lost_lock_is_not_passed_over_by_taking_another`, now with a lost write lock too |
| `lost-lock-sqlite-staged`, also with `--exclusive` | `sqlite_loses_no_committed_row_to_a_transaction_that_outlives_its_lock`, now with an index and up to 300 rows |
| `lost-lock-sqlite` | `sqlite_loses_no_committed_row_to_evictions_at_no_special_moment`, which is new |
| `evicted-mapping` | `stores_into_a_mapping_are_dropped_with_an_eviction_and_msync_says_so`, now also with a file that nobody else writes |
| `evicted-mapping-beside-a-new-one`; the fence refuses its second open | `an_evicted_holders_store_is_not_written_back_through_a_newer_mapping` |
| `fenced-process-maps` | `a_process_that_lost_its_lock_stores_nothing_through_a_mapping` |
| `restarted-mount-forgets-locks --control` | `a_script_that_lost_its_flock_changes_nothing_until_it_lets_go_and_others_are_spared` |
| `fsync-after-eviction`, `unlock-after-eviction` | Simulated: `a_handle_that_lay_idle_across_an_eviction_syncs_and_closes_for_the_others_too`, and `…_ends_its_owners_locks` |
| `unlinked-after-eviction` | Simulated: `an_idle_open_file_outlives_an_unlink_that_follows_an_eviction` |
| `unlinked-while-cut-off` | Simulated: the three tests `an_unlinked_file_is_kept_for_…` |

## Tests that had become weaker, and are strict again

| test | what it had lost |
|---|---|
| `with_one_of_two_servers_down_no_write_is_confirmed` | Its bound had risen from 130 to 180 s after it failed. The write took 132 s, and [the client is fixed](../bugs/outage-limits-overrun.md). |
| `a_write_before_the_repair_spares_a_file_under_its_other_name` | This expected failure had gone, though a restore of different backups [still loses the file](../bugs/half-undone-rename-leaves-two-names.md). The known issues had dropped it too. |
| `the_new_objects_of_files_whose_move_a_vouch_has_undone_…` | Its expected failure, for a loss that is still listed |
| `a_job_is_fenced_that_keeps_opening_and_closing_the_locked_file` | 290 of its 300 changes |
| `a_holder_whose_first_thread_has_ended_…` | It ended before a search could have lifted the fence. |
| Stores into what was mapped before a lock's daemon died; a range lock across a restart | No test was left. The first can still happen on a second mount. Both have a new test. |
| `failovers_in_a_row_…` | Its third failover. `many_failovers_…` has three and six. |
| `no_file_appears_after_the_end_of_a_program_that_was_killed_in_mid_create` | 18 s of its 20 |
| `a_killed_rank_leaves_nothing_in_the_daemon_…` | The rank was idle when it was killed. |
| `a_store_is_kept_beside_another_mounts_write_though_its_pages_copy_…` | Two of its four rounds |
| `a_write_from_a_bad_address_undoes_no_truncation` | The `fchown`, and the truncations that must still pass |
| A hidden ring's own slices, and changes after its large append | No test was left. Each has one now. |

Only the first of these failed in its strict form.

## Changes that stand

| change | verdict |
|---|---|
| Tests of outsiders, of preloaded creates, and of levels 3 and 4 | A decision ends their behaviour, and refusals are tested. The stories of unlogged mappers have their like for logged ones. |
| One `EIO` for a dead writer's successor; the gateways' tests; bystanders of another user | Decisions require them. Each asserts the exact outcome. |
| Pools of three for two; a client that is cut off from the managers; three tests that repair first; one `EAGAIN` for a hidden ring | The same |
| `a_script_whose_flock_went_with_its_daemon_…` | **An assertion has become an expected failure.** It is a cost of the fence, and [is listed](../bugs/fence-outlasts-its-holder.md). So is the one for twenty creates in flight. |
| `a_drain_waits_until_the_other_disks_…` takes its baseline after filling | The drain must still move nothing. |
| Three counts of requests moved to the simulator; retries are bounded | The counts are the same. |
| The harness waits 300 s for last actions, not 65, and judges each write of a save | Each call is still held to 60 s. |
| The harness accepts `ENOENT` through a directory's descriptor | Only if `fstat` then shows no links |
| Eight families of seeds are one test; the search for an order has a budget | All seeds and assertions stay. A search that runs out fails. |
| `make test` | Its two filters are complements, and lint and the documents' tests still run. |

## Later changes

A second reading covered the changes from 5e354c92 to 78e7d216.

**Five expected failures became plain tests, and no code changed with them.** Each keeps its staging and asks for less than before, so none is as strict as its former wish, and none counts as a cure. Release 0.5 listed all five behaviours as open bugs.
The question is thus whether a promise allows the behaviour, and whether the test holds it to that bound.

| test | verdict |
|---|---|
| `a_writer_whose_room_another_node_has_taken_…` | It stands. P35 lets `close` report the failure. The test now also checks the limit, and that the commit is dropped whole. |
| `writers_that_have_died_together_…` | It stands. The semantics of 0.5 say 1.5 s for each client, and the test allows no more. |
| Both `an_open_to_write_beside_…` | They stand. The semantics of 0.5 state this wait, though P48 covers it only if an open counts as a writer. The tests add a bound of 36 s, and that a lost write is reported. They also require the wait, so a cure must change them. |
| `a_slow_scan_keeps_a_replaced_name_…` | **It has the weakest ground.** The sentence that allows the double count is new in 0.6, and no decision asks for it. P126's own check allows it, since a walk of the tree can count that file twice too. The test requires the double count. |

| other change | verdict |
|---|---|
| `a_move_that_nobody_watches_…` allows 5 s, not 2 s | It stands. The changelog of 0.5 states 5 s, and the test is still an expected failure, at 5.23 s. P80's row lacked that limit, and now has it. |
| The main families of seeds need not reach two marks of closed shards (86420436) | It stands. Both marks are new in 0.6, and a story requires each at its proper step. No seed or assertion has gone. But those families never close a shard. |
| The crossing writes are staged anew (be30ec1e) | It is stricter as an expected failure: the first round that is fully staged must show the stall, where any of eight could, and a slow machine can no longer pass for the bug. It goes by a warning's text, so after a cure it needs a bound on the writes too. |
| The test of a squashed store's set-id bits is an expected failure again | It is stricter: it no longer requires the bug. |
| The test of a shard that was rolled back expects two problems | It is as strict: it names both, and allows no third. |
| Ten stories that restore different backups run at level 5 (931cee92) | They stand, with their seeds and assertions. Each uses the tree before the repair ends, which level 6 now forbids. So no story kills a repair of such closed shards. |
| `a_write_before_the_repair_spares_a_file_under_its_other_name` is a plain test | It is stricter, and has a cure: four seeds, and a job that starts before the shards do. |
| `after_a_vouch_for_two_empty_disks_…` also kills a mount, and runs `shoal local up` | It only adds a step. |
| The harness excuses `EIO` on a descriptor that has had an excused one (78e7d216) | The old rule was wrong, as P35 requires that error until the `close`, however late. **The new rule is wider than P35.** It does not check that the file had unflushed writes or a lock. So a descriptor that failed in a fault and never recovered, against P44, now passes too. It still needs the same descriptor, and a fault of its own client. The next commit to it narrowed the rule to descriptors with unsynced writes, as this verdict asks. [It is still a little wider](last-checks-of-the-cures.md#the-suite). |

## The seven tests that release 0.5 had weakened

All are strict again.

| test | now |
|---|---|
| `sendfile_gives_no_zeros_after_one_that_met_an_append_to_a_cut_file` | It is a plain test. |
| `what_was_written_while_servers_were_paused_…`, `a_write_beside_full_disks_waits_…` | Six servers, and no confirmed weak write; a wait of 60 s, and then `ENOSPC` |
| `a_sync_tells_of_no_evicted_writer_once_…` | It takes over delegated and contended locks. |
| The judge of shared files | It excuses a shard's own eviction only after a full silence, and only if the root's shard follows. |
| `a_client_is_not_called_back_for_its_own_changes` | It has the `rmdir`, on real processes, 24 times. |
| `a_repair_waits_for_the_object_servers_…` | It runs with both workloads. |
| `a_fetch_that_finds_a_cut_…` | It runs 60 rounds once, and counts the stalls in the log. |

## Tests that failed by chance

The model that made these changes wrote this section.

| test | change | why it is as strict |
|---|---|---|
| The three of `posix::crowds::trips` | The mount's clocks run a hundred times slower during a trial (`far.c`). The proxy waits up to 1 s for calm, not 150 ms. Six trials are allowed, not twelve. | The bounds, ranks and way of counting are the same. Only time in the mount is taken out, which the proxy's gates and a slow machine added. With early creates switched off, all six trials took 22 trips for 21 ranks, and the test failed. At loads of 140 to 230 on 32 cores, 45 runs passed. Of their 240 cases, 9 needed a second trial, and none a third. |

These tests no longer see what a lapsed lease costs. Before the change, 128 ranks of netCDF-4 took 7 to 13 trips where a trial outlasted a lease. A real node whose save takes over a second may pay the same.

## The last changes

A model that wrote none of these changes read them, from 7c9998f1 to 1273172c. The verdicts are model-labelled.

| test | verdict |
|---|---|
| The three of `posix::crowds::trips`, with slowed clocks | **They stand as counts of trips, and are weaker as a test of time.** No bound has moved, and they get fewer trials. But every timer of the mount is slowed, not only its leases. So a wait that gathers a crowd's calls lasts a hundred times longer, and a look at a thread hardly ever times out. The counts are those of a node that is never too slow, and no test here notices if such a wait becomes too short. No datagram passes the proxy by, as those go to the proxy's port. The author's runs were from before the revert of af4f2195. After it, three runs at loads of about 200 passed each case at its first trial, with 22 trips for 21 unlinks. Several cases reach their bounds exactly. |
| `a_watcher_hears_of_the_unlink_of_a_file_that_another_node_has_renamed` is a plain test of 20 rounds, where it had up to 200 | It is stricter, and 20 are enough. At a load of about 200, a script of the same rounds missed the event in 200 of 200 with the placeholder, and in none without. |
| `a_row_of_unlinks_needs_fewer_lookups_…`, `only_the_first_of_a_row_of_unlinks_…` and the two unit tests of unlinks that wait for company are deleted | They required only what was removed. |
| `no_unlink_of_a_missing_name_is_sent_even_in_a_row` | It is as strict: the errors are the same, and the count is exact. |
| `a_client_that_has_set_a_mode_sees_the_next_ones` | It has lost its count of requests, which the revert ends, and its check of the setter's own next `stat`. `a_client_that_has_set_attributes_sees_anothers_read_at_once` has such a `stat`, but only of the access time. |
| The two new tests of access times | They stand. The expected failure also holds the lag to one lease. |
| `a_sync_from_which_the_mount_hears_of_its_eviction_…` | It stands, but its holder had not written, so it missed [a sole writer's loss of data](../bugs/sync-misses-a-lost-lock.md#a-sole-writer). Its staging is now shared with the test of that, unchanged. If a sync comes only after the mount has heard, either passes without a test of the race. |
| `a_second_copy_through_a_writers_descriptor_…` | It stands. If the other mount's write takes a whole lease, it passes without a test of the fix. A script's copies after 300 appends all ended short before the fix, and none after. |
| The new tests of a crowd of `flock`s, and of rings that come and go | They only add, and assert exact outcomes. |

The same model attacked two fixes on real processes, and found no fault:

- **A closed file's `flock` (29caff85):** of 1,320 non-blocking calls from another node, none was refused after a `close` or a `munmap`, and none was granted while a mapping kept the lock. The holder's node was idle, loaded pages, or stored and synced. The longest call took 1.3 s.
- **`copy_file_range` (b78976f6):** two nodes copied into each other's sources, and within one file, over 5,000 times. No call took 0.2 s, and every seventh piece was compared.

It wrote the fixes of the sole writer's sync and of [the mount's hang](../bugs/eviction-hangs-the-mount.md) itself, so this is no review of those.

## Two changes after failed runs

A model that wrote neither change read both, and ran neither the test nor the check. The verdicts are model-labelled.

| change | verdict |
|---|---|
| `a_limited_job_gets_its_rate_through_mounts` counts a `chmod` as two requests (dcac9ca4) | It stands, and is as strict: 180 to 220 requests in 10 s. Since 022a606a, each repeated `chmod` by path fetches the file again. On a real mount of 1273172c, 200 of them counted 401 requests, and 400 counted 801. Under a limit of 20 a second, 200 took 19.6 s, and `shoal top` showed 20 a second for the job and at its server. Half the rate would still fail. The two is assumed, not measured, so the test fails again if a `chmod`'s cost changes. |
| The promise check's load of trees calls `mkdir` three times, not `makedirs` | It weakens nothing. No judge, due answer or excuse has changed. A missing parent now fails the call, where it was made in silence. That error is excused only if the mount was detached during the call, as for any other call. |

## A race in the test of lingering descriptors

`a_descriptor_that_lingers_holds_up_only_the_closer` failed once, on ae3a5e4f, with `ECONNRESET` in place of the end of the stream. The closer's thread had closed the socket, with its unread message, before the test looked. The test now looks before any thread has the connection. Its assertions are the same.

## A test that still fails now and then

`a_crowd_like_a_mounts_sends_what_a_real_one_does` failed in the full run on 2892566b: the modelled netCDF-4 crowd sent 22 commits, and not 21. Beside 40 busy loops it failed so in 2 of 72 runs, and in 1 of 143 with ae3a5e4f undone.
Probably a rank comes later than the gathering waits, and another's unlock commits its file. The test allows the real mount that, and not the model. We have not changed it.
