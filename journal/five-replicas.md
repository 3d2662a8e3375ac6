# Five replicas, and copysets

**In force.** A rejoin has since been made to [trust no clock](bugs/five-replicas-trust-clocks.md).

## The problem

The studies of release 0.3 found that 26% of all pairs among 32 metadata servers share a shard, and that losing such a pair stops every checkpoint. A power cut that killed one server left 6 of 16 shards waiting for an operator,
since a restarted replica of three must hear from both the others.

## What assumed three

Raft and the quorum counts were already general. We read every rule again with five voters in mind, and found three that were not. A search found a fourth, below.

| rule | with five | now |
|---|---|---|
| A restarted replica hears from every majority that it can have been in | **It lost acknowledged entries.** An entry is on A, B and C. A and B are emptied, and C is silent. A hears B, D and E, which covers every majority, and takes a floor that lacks the entry. Two empty voters of five do not stop the group, as two of three do. | To a replica that has lost its disk, another such is no witness. If the rest do not cover, every voter must answer. Nothing changes for three. |
| A table and its copies are no quorum | After growing from three to five, two of the tables are copies. A bad third table then had only two votes against it, and was never rebuilt. | Copies may make up a quorum that has two votes. |
| The last follower with a wedged table goes first | Two were replaced, and the other three were all needed, so a quorum never had room. | As many go as a quorum can spare. |

The rejoin rule is not weakened. Of five voters it asks for any three others, so four come back from a power cut, and three do not.
It survives two disks that are *known* to be empty or old, or one that nothing shows to be old. Two whole machines that are rolled back beside a silent third look exactly like that power cut, so they remain the known issue that they are with three.

A stricter rule was weighed: also discount the forgetful when this replica's own disk looks sound. It would stop a cluster that has a power cut, a dead server and an empty disk, and it buys no guarantee.
The empty replica still takes its floor from a disk that may be old, and two members that never restarted then make a majority with it.

## A word from before the restart

We had expected the rule of three to carry over: hear from every majority that you can have been in. The first 150 seeds of a search with five passed, and so did 36 real faults. Seed 2458 lost acknowledged entries.

A leader has a follower's acknowledgment, and no quorum yet. The follower is emptied, cannot reach the leader, and takes its floor from the other three, which lack the entries. One of those *then* acknowledges them, and the leader commits on
three logs, of which one is gone. The emptied member elects the two that never had them. Votes can be counted in the same way. Three replicas are safe, since their quorum has no third party, and so are four, whose quorums meet in two members.
Michael, Ports, Sharma and Szekeres describe this flaw of recovery without stable storage (2017; cited from memory).

| way | verdict |
|---|---|
| Crash vectors: each acknowledgment names the incarnations that its sender knows | The known cure, and it needs no clocks. But our incarnations are random and not ordered, since no disk is trusted to count, and every acknowledgment would grow. |
| Witnesses leave the term before they answer | Every restart beside a dead server costs its shards an election, and a stale vote in a still later term remains. |
| Always hear from the leader | After a power cut there is none. |
| **Words expire** | Built. A group of four or more counts no vote or acknowledgment after 7 s. A replica that lacks an answer waits 8 s, and asks again under a new incarnation, so that no earlier answer counts. |

It costs 8 s after a power cut that kills a server, and an election of five whose two syncs take over 7 s fails. It also makes durability rest on the clocks' rates, in that one case, as only reads did before.
`a_leader_that_is_cut_off_from_an_emptied_member_does_not_count_its_old_acknowledgments` fails without it. Afterwards 2,750 seeds of each search in `groups/five.rs` passed, and 150 of each family of the simulator.

## The setting

| question | choice | why not otherwise |
|---|---|---|
| Where the count lives | In the managers' log, as an optional field of their record | Configurations may differ while they are handed out, and each new leader would move the shards back. |
| Four servers and a count of five | Three replicas, until there is a fifth | Four survive one loss, as three do, and wait for one more sync. |
| Adding managers | The managers' own placement follows the map, which admits two more once the count is five | With placement from each configuration, a leader with the old one would remove the newcomers. The count is the guard against a lost manager that is started under a new name. |
| Removing managers | Never | They are small, and a removed one that returns needs the rules of [those who have left](rejoin.md#those-who-have-left), with no map to tell it. |

## Three, five, or three and two logs

The third design has two of five members keep the log and no rows. Such a member may have to be elected, and then only passes its entries on. It is commit f652f8c3, with `SHOAL_LOG_ONLY=1`, and the next commit removes it.

`benchmarks/replicas.py cost` wrote two checkpoints of 50,000 files of 4 KiB on eight servers, in each of three turns. The build was unoptimized, and the machine's load was 130 to 250 on 32 cores.

| | the servers' CPU, s | tables, MiB | slowest close of each checkpoint, s |
|---|---|---|---|
| Three | 51, 52, 42 | 1,208 | 2.6, 2.9, 5.2, 3.7, 2.7, 2.3 |
| Five | 73, 69, 58 | 2,010 | 4.5, 3.8, 4.2, 4.1, 2.6, 3.2 |
| Three and two logs | 62, 52, 61 | 1,208 | 4.2, 3.4, 3.2, 3.1, 4.9, 3.6 |

**The times decide nothing.** A run on an idle machine gave no figure: its time limits were too short for 400,000 ranks, and the clusters that they left behind filled the disk. The script now cleans up when it is told to end.

Three and two logs did not lose on these figures. It saves all the extra disk, and in two turns of three it saved CPU too. It was removed for what it lacks. Two lost servers can leave one table,
with nothing to check it against. A log's member cannot send a snapshot, so a group stops if that last table's log is too far behind. Only three members can take over a lead. And the trial had one story and no seeds.

Later, release builds on 32 idle cores wrote four checkpoints of 100,800 files of 4 KiB on eight servers, in each of three turns. Each server then has as many ranks as at full scale.

| | the servers' CPU, s | slowest close, s | its median |
|---|---|---|---|
| Three | 133, 137, 113 | 0.77 to 0.99 | 0.91 |
| Five | 192, 200, 170 | 1.09 to 1.33 | 1.23 |

Five costs 1.5 times the CPU and 1.67 times the disk, and a checkpoint takes 1.36 times as long where all servers share one machine. That is 0.3 s on every checkpoint, against a stop of all checkpoints when one of 14% of the pairs is lost.
So large sites are advised to choose five. The default stays three at any size: five also needs five managers, and a default that rose with the count of servers would surprise a site that had sized its disks. Three and two logs is worth finishing if that cost proves too high at full scale.

## Copysets

The ring gave each of a server's shards new followers, which spread a dead server's load over eight partners. Now each round deals the servers into sets of three (or four, for the remainder), and each leads one shard of its set.

| layout of 32 servers, two shards each | pairs that share a shard | partners | heirs of a dead server's two leads |
|---|---|---|---|
| The ring | 128 of 496, 26% | 8 | any of 4 |
| **Two deals** | 70 to 72, 14% | 4 | any of 4 |
| One deal, by arithmetic | 36, 7% | 2 | the same 2 |

One deal would halve the pairs again. But two servers would then be the source of all six copies that replace a dead one, and both its leads could fall to one of them.
The price of either is that a pair which is lost takes about three shards along, where it took one. Old clusters keep their layout. A newcomer to a shard is, among equals, the one that makes the fewest new pairs.

## An independent check

- **Three replicas had the flaw too,** as in release 0.3. A learner is promoted with only the leader knowing, and gets that leader's vote. The voter is emptied, and its two witnesses tell it of three voters and an earlier term.
  The learner then wins with one witness, and the other witness with the emptied voter: two leaders in one term. Now a silent learner counts as a fourth voter, which costs a restart beside one 8 s. A learner still joins at once beside a dead voter.
- **Votes expire as they should.** `groups/expiry.rs` stages both cases, and each gives two leaders if votes never expire.
- **The copysets' rounds had different orders of leaders,** so four stripes on four servers could have three leaders. Each round is now sorted.
- **A removed member that does not know it** is as unknown to the witnesses. [Its cure](bugs/removed-member-wins-a-term.md) has since replaced the expiry of votes, and only acknowledgments expire.
- Consistency votes with five were read, and nothing was found. Not tried: clocks that stop, and full disks with five.
