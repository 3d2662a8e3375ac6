# With object servers out, a read through pages waited two or three times its limit

Rank 3. Breaks P7. Fixed for reads. From the list of known bugs.

**How it showed.** One read had [returned after 134 s](long-writes-give-up-in-turn.md), where 65 s are promised. With both of two object servers paused, a `read` failed after 66 s, a `sendfile` after 133 s, and a page fault after 203 s.

**Cause.** The kernel tells no program of a read-ahead that has failed. It asks for the page again, and for a fault twice. Each request had its own 65 s.

**Fix.** A mount remembers for 10 s which fetches into a file's pages have run out of time. Another fetch that starts in those bytes gets 3 s. So it still succeeds if the servers are back.

**Test.** `a_read_ends_within_one_limit_also_through_pages` failed without the fix, with the times above.

**Cost.** Another program that touches those pages within the 10 s also waits only 3 s.

**A write to a silent server.** A write that lacks servers tries one that the map calls down. That attempt had 65 s of its own, so a write in a pool of two failed after 132 s. From release 0.6 on it ends with the write's 120 s. `with_one_of_two_servers_down_no_write_is_confirmed` failed without that.

**Left.** The row's other half was not reached. A session learns of an outage only by an attempt of its own, so a write in a crowd can pass its 120 s by two turns of its relay's line. `a_close_that_stands_in_a_long_line_of_other_nodes_gives_up_in_time` is expected to fail: with turns of 105 s, the close takes 315 s.
