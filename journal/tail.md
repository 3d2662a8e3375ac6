# The last hundred creates

**In force in part.** Its finding stands: the tail is the slowest machine. The gate that it tunes gave way to [credit](credit.md). The sparing of a slow follower was taken out, and has [returned in another form](around-a-slow-server.md).

**The problem.** At full scale 99% of the creates were durable after 0.7 s, and the slowest after 0.9 to
1.5 s. Between the two they came in ones and twos. The slowest is the number that matters, so a
thousandth of the work took half of the time.

All figures are from virtual machines of 4 cores, each with a metadata server and its full-scale share of the
clients (600), while old files were being deleted. Variants took turns, five rounds at a time, each on a new
cluster. Five machines showed no such tail. Fourteen did.

## Two guesses

**Data overtakes the stragglers.** A relay [opened its gate](invitations.md) once fewer than 32 of its bursts were open. Over
all relays that leaves a thousand clients with a create still on its way, and each of its four hops then queues
behind file data. Now a storm lasts while any create is open and some are being answered, for 500 ms at most.

**A lost packet costs 200 ms.** The kernel's counters showed about ten losses for each machine and round that only a
timer could mend. The usual cure is to lower TCP's least timeout, which we did by `sysctl`.

| machines | the gate | least timeout, ms | rounds | slowest create, s: mean, worst | slowest close: mean, worst |
|---|---|---|---|---|---|
| 14 | as before | 200 | 10 | 0.94, 1.48 | 2.13, 2.75 |
| | **waits for the last** | 200 | 10 | **0.80, 1.10** | 2.12, 2.63 |
| | as before | 50 | 5 | 0.90, 1.22 | 2.05, 2.49 |
| | waits for the last | 50 | 10 | 0.91, 1.43 | 2.25, 2.53 |
| | waits for the last | 20 | 5 | 0.73, 0.79 | 2.15, 2.41 |
| 13 others | as before | 200 | 5 | 0.69, 0.85 | 1.82, 2.30 |
| | waits for the last | 200 | 5 | 0.67, 0.85 | 1.81, 2.35 |
| | waits for the last | 20 | 10 | 0.64, 1.09 | 1.78, 2.04 |

The gate's gain is hardly clear of the noise, but the closes paid nothing, so it stays. With one of five machines
starved by busy loops it made no difference. The timeout gave nothing that we could repeat, and brought up to 450
timeouts a machine where there had been under 10, so it is not shipped.

## What a trace showed

We should have begun here. A throwaway build logged when each late request passed its client, its relay and its
leader. In each of the five rounds, **the last closes were led by the same one machine of the fourteen**, and in four so were the last
creates. Most were of its own clients as well, which took up to 350 ms more to see an answer that their relay had
sent. No single hop stood out: that machine was slow at everything.

So what is left of the tail is the slowest machine. Moving its shards' leaders away would take it off the critical
path, since two followers make a majority without it. That is not built. Each move stalls a shard for a lease, load
alone would then cause elections, and on these hosts the slow machine is a different one a few minutes later.

**Sparing it as a follower gained too little.** Two of every three files that a server takes in are for groups that it only follows, and that can
do without it. So we had a leader hold its entries back, in a burst, from a follower whose echoes took twice as long as the other's, until the burst ended
or commits stalled for 150 ms (a681d0d, removed in 2f6854e). A first trial, with the slow server named by hand, promised a quarter: median
closes of 2.1 s against 2.8. That machine's load average was 200. On an idle one, `benchmarks/slow-server.sh` in turns, three runs of five rounds, with eight servers:

| median (range), s | slowest create | slowest close | read back |
|---|---|---|---|
| all alike | 0.42 (0.34 to 0.71) | 0.84 (0.77 to 1.16) | 0.58 (0.49 to 0.69) |
| the same, sparing | 0.38 (0.32 to 0.42) | 0.79 (0.74 to 0.83) | 0.49 (0.43 to 0.65) |
| one loses about 60% of its time | 0.65 (0.48 to 1.00) | 1.41 (1.23 to 1.79) | 1.40 (1.01 to 1.74) |
| the same, sparing | 0.62 (0.50 to 0.95) | 1.33 (1.13 to 1.84) | 0.95 (0.60 to 1.69) |

The right server was picked 29 times of a possible 60, and a wrong one 4 times. But the closes gained 6%, and so did the second row, where
nobody was spared but once. That does not pay for keeping two copies where there could be three. Where packets cost more CPU than on loopback, it might.

**The start is no better a place to gain.** Nothing is answered for about 0.15 s while the directory splits, of which
up to 50 ms go to waiting for recalls. Without that wait, on one busy machine with 9,600 clients, the first 2% came some 20 ms
sooner and the slowest no sooner: 0.51 to 0.87 s against 0.47 to 0.60, in ten rounds each.
