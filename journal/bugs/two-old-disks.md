# Two members on old disks elected a third that was behind

Rank 2. Breaks P12, P13. Given up.

**How it showed.** Of 24 synced files 12 were gone and 12 old, and `shoal status` was healthy.

**Cause.** Nothing on the three disks showed the loss.

**Fix.** Leaders tell the managers what they have applied, with each heartbeat, and the managers log that once a second. No log that lacks such an entry is elected, and a leader that lacks one steps down.
A review found that shards which went back while the managers were away had the objects of later files erased. So a server that is out of touch with them now refuses to judge objects or list garbage
(`no_object_dies_on_the_word_of_shards_that_went_back_while_the_managers_were_away`). Below level 3 that guards only while they are away.
Three more holes were closed later: [a race with the managers' election](witness-loses-the-race.md), [a term that was used again](lost-term-is-used-again.md), and [managers that went back too](managers-and-shards-go-back-together.md).

Only this window is given up. The managers know nothing of what a shard has committed since its leader's last heartbeat that reached them: 250 ms and a round trip, or all the time that the two were out of touch.
If their own leader is lost too, add what it had not logged: a second, and up to three syncs. And they stop nobody while they are away, since a shard must then go on (P65).

Take two histories. In one, a change is acknowledged by two members,
its client dies, and the two come back on copies from just before it. In the other, the client dies before it sends the change, and the two restart. Every disk and node is then alike in both, and the second must go on (P11, P65).
Only a sync outside the group before each answer would make them differ. That would be a fourth copy in every change's path, and the same argument holds for three old disks of four.
So no design without a further sync closes the window.
That proof is for the last changes. While the managers are away, another witness, such as the object servers, could keep the window as short as it is with them. That was not built.

A client that had the answer and lives cannot close it either. To the shard, one that is cut off or paused is like the dead one above, so the shard would have to serve others before it has heard that client, or break P7 at each restart.
Such a witness could only tell of some losses after the fact. It would put a position into every reply and request, and let any client stop a shard. It was not built.

**Test.** `a_shard_with_two_old_disks_waits_whichever_manager_leads`, `a_shard_that_went_back_while_the_managers_were_away_stops_when_they_return`, and the seeds from 6,000,000, which catch `ignore-the-witness`.
`a_shard_with_two_old_disks_waits_even_if_the_managers_were_away_throughout` is expected to fail.

**Cost.** It takes level 3. Each answer to a metadata server's heartbeat has a position for every shard, and the managers sync an entry every second. A server that starts while they are away votes 2 s later, and keeps up to 64 MiB of each log. No object is freed while they are away, and `shoal fsck` waits for them.
