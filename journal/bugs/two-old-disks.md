# Two members on old disks elected a third that was behind

Rank 2. Breaks P12, P13. Fixed.

**How it showed.** Of 24 synced files 12 were gone and 12 old, and `shoal status` was healthy.

**Cause.** Nothing on the three disks showed the loss.

**Fix.** Leaders tell the managers what they have applied, with each heartbeat, and the managers log that once a second. No log that lacks such an entry is elected, and a leader that lacks one steps down.
A review found that shards which went back while the managers were away had the objects of later files erased. So a server that is out of touch with them now refuses to judge objects or list garbage
(`no_object_dies_on_the_word_of_shards_that_went_back_while_the_managers_were_away`).
Three more holes were closed later: [a race with the managers' election](witness-loses-the-race.md), [a term that was used again](lost-term-is-used-again.md), and [managers that went back too](managers-and-shards-go-back-together.md).

The managers know nothing of what a shard commits while they are away. That was given up with a proof that every node is alike in both histories, which forgot the hosts.
Each [host now notes how far its disk had come](../host-marks.md). A disk that has less starts incomplete, and the rule that stops two empty disks stops two old ones. It stops a sole voter too. The witness stays for whole machines that go back.

**Test.** `a_shard_with_two_old_disks_waits_whichever_manager_leads`, `a_shard_that_went_back_while_the_managers_were_away_stops_when_they_return`, and the seeds from 6,000,000, which catch `ignore-the-witness`.
For the marks, `a_shard_with_two_old_disks_waits_even_if_the_managers_were_away_throughout`, the seeds from 6,050,000, and on real processes `a_shard_on_two_old_disks_waits_for_the_latest_though_the_managers_are_away`.

**Cost.** The marks take one write to the cache for each sync. The witness takes level 3. Each answer to a metadata server's heartbeat has a position for every shard, and the managers sync an entry every second. A server that starts while they are away votes 2 s later, and keeps up to 64 MiB of each log. No object is freed while they are away, and `shoal fsck` waits for them.
