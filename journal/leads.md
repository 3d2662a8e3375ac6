# Leads

**A record, and no decision.** [The open bugs](bugs/open.md) are the present list.

Each of these was only read, or seen once. None has a test yet. Each wants a reproduction and then a cure, or the evidence that it is no bug.

## In the fixes of release 0.3

- Pausing one metadata server again and again lengthened its failovers to 3.6, 5.4 and 7.3 s, in two runs of two. One run each of ff69997 and ba843cad did not show it. The steps match `Links::patience`, which has not changed. P7 allows 60 s.

## No bugs

- **`an_overwrite_whose_client_is_killed_is_there_wholly_or_not_at_all` failed once at a load of about 300.** With its writer stopped for 32 s it fails in just that way: the timer commits the first writes, as P10 allows. The failed run's log fits that, but does not prove it.
  The test now demands the old file where the writes cannot have taken 30 s, and else a beginning of the new one and the rest of the old.
- **A mount's daemon did not end after a clean `umount`.** It does not while another mount namespace has a copy of the mount, as that of a running `shoal-check` has. It ended 0.5 s after such a namespace did.
- **A `link` through a descriptor gave `EPERM` where ext4 gives `ENOENT`.** In all 3 such calls of a traced run, the source was a directory, and the target's directory had been removed. Both errors apply, and POSIX allows either.
  `vfs_link` refuses a directory without a request.
- **A rename between two links goes by their change time,** which an unflushed write was thought to mask if its node's clock is ahead. It cannot. A node's own writes are laid over attributes only in `OpenFiles::reconcile`, on a copy, and
  `Client::are_links` does not pass through that. It compares what the shard has stored. Each link, unlink and rename sets that to the leader's time (`Writer::edit`), whatever it was, and no client's time is ever stored there.
- **The short `recovery-storm` failed once at a load of about 300,** after it had struck in time and healed. Its verdict was not kept, so the cause is not proven. It passed 13 runs of 13 at loads of 150 to 280. With its 400 clients on one busy core at the lowest priority
  it fails in just that way, twice of twice: the job takes over 40 s, and the orphans are collected before they are counted. All 40,000 files were right.
- **The space of truncated files does not come back while all managers are away.** That is meant, as for deleted ones: a reader may still use those objects, and nobody evicts a silent one. The quota had its room at once.
  The disks had theirs 17 s after the managers' return, and 18 s with ff69997, which kept it meanwhile too.
- **Object servers that are all cut off from the managers, and then all restarted, take no writes until the cut ends.** They have no map, and so know no detour. P64 is for one fault alone. With the cut alone, or with two of them restarted, writes went on in the simulator.
- **A wedged member may drop its table though another member has just died.** It does, but that table was no copy any more: it drops only what is committed, which the survivor has, and it borrows from that one without a leader.
  With one member wedged and one dead, no quorum is promised. Nothing is lost even if the dead one comes back empty (`nothing_is_lost_if_a_disk_dies_while_a_wedged_table_is_replaced`).
- **`shoal fsck` seemed to take 245 s to fail, with both object servers of two paused.** It takes 2.9 s. The probe had started it from a process with unsaved files open, and the child closed those in turn before it ran, each within its limit. `true` took 241 s there.
- **The simulator did not play a mount's pages.** Now one client does (`testing/sim/src/pages.rs`), while it is paused and leaders are killed. Its pages took in only what the shard told of, and were right after each write. The seeds still play none.
- **Seed 7002457 was not healthy after a growth, at 9a0255e.** Exposed objects that had just been overwritten counted for their readers' grace. That build passes the seed, with the same faults, once 107ea0b is applied to it.
- **A copy out of a mapping that matches no single write** ([seed 120](reliability-at-269e184.md)). A copy is many loads, and a page may change between two. P39 promises a whole write only to a descriptor, and P33 and P66 are about bytes that nobody wrote.
  Beside a writer, 40 of 178,839 such copies were torn on the local disk and 10 of 459,236 on Shoal. Every byte of each was some write's.
- **`moved.rs` held a mount's one turn while it waited for a user's threads.** That was so by reading, and was not staged. Each user now has a turn of their own.
- With one metadata server gone and two others restarted, calls wait until it returns or is vouched for. They must: the three disks look the same if one of the two is old, and the third has the only copy of an entry that it had acknowledged
  within the witness's last 250 ms (`a_member_with_an_old_disk_waits_for_the_one_that_knows_better`). P12 says so, and `shoal status` names the vouch.
- The stall of 15.3 s under [losses of power](power-loss.md) broke no promise: P7 allows 60 s. Each partition of that run lasted 14 s, one left shards with no path to each other, and an election takes 1 to 1.5 s. That it was this fault is not proven, as the record is gone.
- **io_uring's close of a registered descriptor flushes nothing.** It is no `close`: `io_fixed_fd_remove` only drops a reference, as `munmap` does, and no file system is asked. The release commits at once.
  In 200 tries another mount that then opened the file read every byte, and so it did when the daemon was killed a second later. [The semantics](../docs/use/semantics.md#bytes) tell of it.
- **Seed 7000019 once had a truncation answer `ENOSPC`.** That build lacked the cure of [truncation-after-refused-write](bugs/truncation-after-refused-write.md), and passed on a refused write's error. A shard asks no room for a truncation. It did not show in over 1,400 new seeds from 7,001,000.
- **`shoal status` does not name a client's bad link.** P64 comes from [partial-faults.md](../docs/design/partial-faults.md), which said at ff69997 already that the status does not show a link between a client and a server. It names servers; clients make no reports.
- **Packs seemed to form less since d3c4d02.** With one job that commit grants as before. Packs form only while closes wait for credit, and a starved host ends the head start early. Four checkpoints of 4,000 files, six times in turn at a load of 190 to 340,
  made 3,100 to 6,557 objects with ff69997 and 2,866 to 6,835 with 7577154, both as release builds. The least is 800.
- **Memory that still rose at the end of [the soak](soak.md#what-still-rose).** A profile of the heaps shows caches that have bounds, and memory that the allocators keep. It shows no leak.
