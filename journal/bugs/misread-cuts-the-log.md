# One wrong read at a start cut acknowledged entries off the log

Rank 2. Breaks P13, P66. Fixed.

**How it showed.** In a test, reads of the newest log file came out with a flipped bit for 2 s. The start cut the file there, though it was sound. On all three members at once that loses entries.

**Cause.** raft-engine takes any broken batch in the newest file for a torn end, at its first reading.

**Fix.** Only zeros are cut off at once. Anything else is read again, past the kernel's cache. If another batch follows the broken one, no crash explains it, and it is read again for 10 s.

**Test.** `a_log_is_not_cut_where_it_was_only_misread`, in `crates/base/raft/tests/groups/reading.rs`.

**Cost.** A start after a torn write reads the log's index twice. One with real damage in the newest file takes 10 s more. A fault that lasts longer than that is taken for real, but [the uncut log is kept](long-misread-cuts-log.md).
