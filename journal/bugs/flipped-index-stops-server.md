# A flipped bit in its index stopped an object server

Rank 2. Breaks P66. Fixed.

**How it showed.** The server exited at its start, and blamed a sound disk.

**Cause.** The damage was met while the open log files were being added to the index. The index was thrown away, but the error was passed on as the disk's.

**Fix.** The store then opens again, from its log files.

**Test.** `a_flipped_bit_anywhere_in_the_index_loses_nothing`, in `crates/object/server/src/store/tests.rs`, used to pass over a store that did not open. It no longer does.

**Cost.** None.
