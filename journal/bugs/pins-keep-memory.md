# Listings could keep any amount of a metadata server's memory

Rank 3. Breaks P76. Fixed.

**How it showed.** By reading. A listing's snapshot keeps the writes that were in memory when it was taken, up to 288 MiB, for a minute after its last use. Listings beside heavy changes keep each such generation.

**Cause.** Pins were bounded in number alone, at 8,192.

**Fix.** Each snapshot tells its share of the memory that it keeps. Beyond 640 MiB for a shard, the least lately used go.

**Test.** `pins_are_bounded_in_bytes_and_the_latest_stay`.

**Cost.** A listing whose pin has gone starts over. A leader looks at its pins ten times a second. The rows that pins keep on disk are still bounded only by time.
