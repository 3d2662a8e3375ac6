# A node runs a file that it has mapped to store

Rank 4. Breaks P32, P78. Fixed in release 0.6, unless the file got its execute bit after the open.

**How it showed.** The author of [the twins](../twins.md) (a model) named it as a cost. In the test, `execve` succeeded beside an untouched mapping whose descriptor was closed.

**Cause.** The kernel counts such a mapping as a writer of the twin alone. A shard learns of it only at its first page.

**Tried, and taken out** (b547c3e7). A start gave `ETXTBSY` while a writable handle had its file on the twin. It first waited 250 ms for the twin's release, which the kernel may hold back behind write-backs. That [refused programs that nobody had mapped](fresh-program-is-busy.md), in plain use. No wait is long enough, since the daemon cannot tell a late release from a mapping.

**Fix.** The `O_RDWR` open of a file with an execute bit [logs a use](start-discards-a-mappers-stores.md), so that a start asks its node. By reading, a release that is 250 ms late can refuse a start here too. A file that the open has created is spared, as a linker's is.

**Test.** `an_untouched_mapping_of_a_closed_descriptor_keeps_its_own_node_from_running_the_file`, which was an expected failure.
