# Another node's write lost the bytes of a read into other pages

Rank 1. Breaks P5, P32. Partly fixed.

**How it showed.** One thread read with `O_DIRECT` from a local disk into its slice of a shared mapping, and synced it. Another node wrote a byte elsewhere in the file every 20 ms. 23 of 70 rounds lacked bytes, and no call failed.

**Cause.** It came with the cure of [sendfile-misses-writes](sendfile-misses-writes.md): before that, none of 88 rounds did. A mount dropped all of a file's pages at each foreign change, though no program had asked.
A drop loses what is on its way into a pinned page, as in [read-into-mapping](read-into-mapping.md).

**Fix.** The shard's leader notes where each change to a mapped file lies, and a mount that catches up unasked drops only those pages. An `open`, `stat`, `fsync` or lock still drops all. Below level 3 nothing is dropped unasked.

What is left is a foreign change of size, at which the kernel itself drops all pages, and a write to the very page. All pages also go if the leader lacks a change: after a failover, when it has passed the mount over, or after 4,096 later ones. Over 256 ranges count as one.

**Test.** `another_mounts_write_drops_only_its_own_pages_from_under_an_asynchronous_read`, whose last case is expected to fail, and `a_mapper_is_told_where_others_have_written_unless_a_version_between_is_unknown`.

**Cost.** One more round trip for each catching up, and one at a file's first fetch. Up to 16 MiB in each leader. A new query and its answer, at level 3.
