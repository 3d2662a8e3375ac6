# One verdict moves a slow server's sessions and leads

**In force** since release 0.6. It replaces the rules for when to [bid](bids.md) and when to [shed sessions](around-a-slow-server.md). The managers' placement and their [verdicts](slow-metadata-servers.md) stay: one is the resting state, and the others name a fault and need no burst.

**The problem.** At full scale [the winners of bids made the tails](where-the-time-goes.md#after-the-first-redesigns-fe86f939), and few sessions left a slow relay.

## What the logs and traces showed

The logs are of two runs at full scale, of fe86f939 and eec2ec36. The traces are each relay's backlogs in the scale model, every 25 ms.

| symptom | cause | cure |
|---|---|---|
| A moved shard was last | In 22 quiet rounds, bids mostly came 2.0 to 2.4 s after the barrier, when nine in ten ranks had closed. The rule waited for the median backlog to drain, and then for 0.7 s. | Judge by mean waits. |
| Winners had up to 1.9 times their share | In two rounds a winner bid again while its first handover was under way. In a third it had kept a lead from an earlier burst. | One shard more at most. |
| Three handovers "failed" | Two were only slow: the successor was elected 44 and 146 ms after the old leader's second ran out. One of those handed *back* to a starved server in mid-burst. In the third the starved leader's link for entries fell silent. | Nobody hands back in a burst. The other two have no cure. |
| Shedding rarely fired | We had blamed a late verdict. But **a slow relay does not find itself behind:** every leader seems as late to it as its own shards. In the replay, no threshold had even a quarter of the slow servers find that. Sessions that already stood in line were never told, either. | Peers tell it, and it sends its line away. |
| A server sent 170 MB in the burst | It had sent 118 MB by 1.8 s. The spare followers' 57 MB came from 2.1 to 2.7 s, on top of the tail. | None yet: see [what failed](#what-failed). |
| Eight stand-downs on one peer's probes | Each server was starved, by 0.4 to 0.7 s of 2, and suspected nobody. Most returned after 5 to 8 s. | Such a suspicion must be mutual, or shared by half. |
| A burst lasted 20 s on an idle server | A session that hedges leaves copies at its old relay, and the shard did not answer those that were superseded. | It refuses them. |

## Which measure

With the accuser's own shards still in the medians, we replayed rules over ten rounds of `spells`, whose even close was 0.78 s. Each threshold is the least that no relay passed in five even rounds.

| measure, from one relay | a slow leader is found after, median, s |
|---|---|
| The mean age of the requests that wait | 0.89 |
| How long ago the median leader had answered as many | 0.75 |
| **The mean wait of the burst's requests so far, answered or not** | **0.37** |

A leader answers one relay in lumps, which the sum over time smooths. The shipped rule asks for 1.5 times the median and 0.1 s more, from most relays. That took 0.44 s in the replay, and fired in none of twelve even bursts.
We had planned to send exact counts of changes with Raft's heartbeats, and did not need them.

## What it gains

Builds ran side by side in the scale model, on a machine with a load of 60 to 500. Each cell is one run, by its median and its worst round. No answer was wrong. The new build lacked the rules of the next section, and the refusal of superseded copies.

| case | neither bids nor shedding | eec2ec36 | this planner |
|---|---|---|---|
| In each of 8 rounds another server has 40% | 3.23 (4.34) | 2.67 (3.41) | **2.12 (3.02)** |
| The three even rounds before | 1.58 | 1.32 | 1.64 |
| `spells`, 10 rounds | | 2.62 (3.08) | 2.82 (3.55) |
| The five even rounds before | | 1.45 | 1.52 |

**Beside one slow server it takes a fifth off. Under `spells` it gains nothing,** at 1.47 times the ideal against 1.43. There three of eight are slow, so a majority takes nearly every sound relay, and a shard's one fed follower is often slow too.
Beside one slow server the verdict came after 0.4 to 0.7 s. Handovers still took 0.1 to 0.3 s. The planner does nothing in even rounds, so we take their differences for noise, but have not shown that.
**The gains of shedding and of the probes' rule have not been measured by themselves.**

A killed server added 0.69 s to the close, and a frozen rack 0.75 s, with eec2ec36 on eight cores of their own, once each. So the [1.3 and 2.0 s](bids.md#review) were probably the busy machine's.

## What failed

In a story with three servers and equally thin links, the first form moved a lead, and the uneven load then had a sound server stood down. A majority of two did not cure that, nor did a factor of 2.
Asking for a clear gain passed the story, but a lead still moved. The median of three shards had included the accuser's own, which needs no network. It now leaves those out, so **three servers never bid or shed.**
More servers that are all limited by their disks or links may still move a lead. That was not tried.

**Sparing a follower until the surge ends,** and not only its leader's data, is not in the code. With it that same story had a server stood down for a link's wait of 509 ms, with no bid. We did not trace why, nor measure its gain.

## What is left

- A server that is slow under reads alone keeps its leads until a burst, as reads bypass the relays' counts.
- Only a follower that is fed can bid, so with three replicas there is one candidate.
- A handover waits for the starved leader to send its last entries.
