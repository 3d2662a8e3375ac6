# A damaged table is not a lost disk

**In force.**

**The problem.** One run of the fault harness lost an acknowledged file
([the run](fault-runs.md#earlier-failures)). A flipped byte lay in one server's table for a minute. The server
met it and threw away its whole folder, 0.6 s before a second member was put back on an old disk,
while the third was cut off. The lost entries had been in the first server's log, which was sound.
We had turned one bad value into a second bad disk.

| option | verdict |
|---|---|
| Scrub at each start and daily (1b36b32) | Kept, but it only narrows the window: a byte can flip just after the scrub has passed. |
| Report no health until the first scrub is done | Not built. It has the same hole, and makes a restart as slow as the table is large. |
| Keep the log, and wait for a leader's snapshot | There may be no leader. The only log with the last entries is the one that cannot be applied, and the floor rightly stops the others. |
| Keep the log, and hand its tail to another member | A second way for entries to travel, outside Raft's rules. Not built. |
| **Keep the log, and borrow a table from anyone** | Built. A table holds only committed entries, so it needs no leader to vouch for it, and it travels in a snapshot's pieces. |

Two things were not in the first sketch:

- **The borrower must answer questions meanwhile.** If it were silent, another member that restarted
  would wait for the whole transfer (47 s for 30 million names), with no majority left.
- **A lender may hold the entries and not know that they are committed**, with no leader to tell it.
  The borrower's base is proof, since a log is cut only behind what is committed.

The mirror image looked free: keep the table when the *log* is damaged, as that is just an old disk.
But a lone replica has nobody to correct it, and would serve the old state without a word. A damaged
log still takes the table with it. Damage to the forty bytes that said whose the folder is cost both, so
that is now in a file's name (`operations.md`).

**Checked** by `nothing_is_lost_with_a_table_while_another_disk_is_old`, which plays the lost run at
random, in five episodes for each seed. With the log thrown away as before, seed 0 reads stale.

A later run of more seeds failed at 150, 1,506 and 5,401. There the leader had cut its log beyond what
the absent member had, so the lost table was the last copy of some entries, and the group rightly waited.
The test had taken for granted that this cannot happen in 2 s. It now requires that wait in just that
case, and excuses none of its first 150 seeds; two others found it as strict. 6,000 seeds pass.

**A second reading** found no way to lose or resurrect an entry with one bad disk, nor did 600 seeds
that lose a table amid moves and snapshots, and again in mid-loan. It found these:

| finding | now |
|---|---|
| A lender began a new loan for each request that did not name the last. With a round trip of over 200 ms two requests are on their way, and each made the borrower start again, until the group happened to be idle between them. | A loan is kept while it is of use (`a_table_is_borrowed_from_a_busy_lender_even_if_the_request_is_repeated_on_the_way`). |
| With *one* member written off, a borrower gave up its log after 10 s, though the other was only away and could have lent. | Lenders refuse aloud, and the log goes only when none is left to wait for. |
| A written-off member could lend a table that the group had parted from, which would have cost the log. | A table must reach the base's term too. Reasoned, not reproduced. |
| A borrower reports its log's end but no membership. If another member is back on a disk from two moves ago, and the member that it remembers never heard of its own removal, it may ask too few. | Open. It takes two bad disks; the membership would have to be kept in the log too. |

**Cost.** A borrowed table may be outrun by the leader's log, and the member is then sent a second
one. Two bad *logs* in one group can still lose entries, as two copies of two are then gone.
