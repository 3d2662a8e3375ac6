# An execute bit made every `O_RDWR` opener a mapper

Rank 3. Broke the limit of 1.5 s on an open beside a silent writer. Fixed, and in no release. A tester (a model) found it.

**How it showed.** A data file had mode 755, and nobody mapped it. The machine was busy, and only release 0.5 was a release build.

| | release 0.5 | with the bug | fixed |
|---|---|---|---|
| 1,000 small writes beside another node's idle `O_RDWR` descriptor | 0.10 s | 8.6 s | 0.09 s |
| An `O_RDWR` open beside a paused writer | 1.6 s | 30.5 s | 1.6 s |
| A write and a close beside a paused node that had only opened the file | 1.1 s | 30.5 s | 1.1 s |

**Cause.** [To keep a program from starting](start-discards-a-mappers-stores.md), such an open took a mapping's hold. That hold also has other nodes commit each write, and wait for its holder.

**Fix.** The open logs a use of a third mode, `Open`, which only a start heeds. It ends with its descriptor and that one's mappings. The mode needs level 6, so at level 5 such an open stops no start, as in release 0.5.

**Test.** `a_paused_node_that_has_not_mapped_a_file_with_an_execute_bit_holds_up_no_open_and_no_write`, which failed without the fix.

**Cost.** None.
