# A preloaded copy stopped at the old end

Rank 2. Breaks P5, P132. Fixed.

An independent tester who worked as a user (a model) had another node append to a file and close it. A preloaded `sendfile`, `splice` and `copy_file_range` each copied 5,000 of 9,000 saved bytes.

The cause, fix, test and cost are those of [the old bytes](preloaded-sendfile-copies-old-bytes.md).
