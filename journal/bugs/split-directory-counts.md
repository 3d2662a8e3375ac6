# A split directory's size and links were of no instant

Rank 2. Breaks P2, P4. Fixed.

**How it showed.** Beside renames within the directory, a third of all `stat`s were out by one.

**Cause.** Each stripe was asked once, at its own time.

**Fix.** All stripes are asked twice. If any has changed, the `stat` takes a snapshot as a listing does, and reads the stripes in
that (`Query::Stripe`).

**Test.** `renames_within_a_split_directory_change_neither_its_size_nor_its_links`.

**Cost.** Twice the requests for a `stat` of a split directory. If it is changing, three times, and a transaction that holds its
changes up for a moment. The query is of level 3: until that is active, the sums can still be off.
