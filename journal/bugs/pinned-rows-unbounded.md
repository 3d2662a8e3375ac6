# Only time bounds the rows that listings pin on disk

Rank 4. No bug. The author of [the bound on pins' memory](pins-keep-memory.md) (a model) listed it as a possible breach of P67 and P76.

**What holds.** A pin is a snapshot of the table, and keeps only rows that existed when it was taken. It ends 60 s after its last page was read. A client reads all pages before it shows the first name, so a program that keeps a directory open prolongs no pin.
The pinned room is thus that of the rows which were deleted or changed during one listing's fetch and a minute more. Under a steady load that is level, as P76 asks. Deleting still makes room, as P67 asks, but that much later.

This is from reading the code. The room was not measured on a disk.

**Test.** `a_pin_that_nobody_reads_lets_go_of_its_rows`.
