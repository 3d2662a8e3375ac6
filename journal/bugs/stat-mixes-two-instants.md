# A `stat` showed a write without the link that came before it

Rank 2. Breaks P24, P32. Fixed.

**How it showed.** A developer (a model) had [suspected by reading](../client-cache.md#a-stat-that-is-overtaken) that a `chmod` and a write could overtake a `stat`, which would show the old mode with the new size.
A story that leaves the answer unread for 6 s did not show that: the client knows the later attributes from its own `chmod`, or from the write lock that follows another's. With a `link` or an `unlink` in place of the `chmod`, the `stat` had the old count of links and the new size.

**Cause.** The client adds its own writes to the shard's answer. A change of the links ends no write lock, so nothing told it of one in between.

**Fix.** If the client has added anything, it looks at the count of links again, until two looks agree. The cache answers that, unless another client writes the file too or has changed it.

Two changes that restore the count within one `stat` are not noticed.

**Test.** `a_stat_that_shows_a_write_shows_the_link_before_it`, and its like for `unlink` and `chmod`. Each first checks that the answer is from before the change.

**Cost.** One more request for a `stat` that meets its client's unflushed writes in a file with other writers.
