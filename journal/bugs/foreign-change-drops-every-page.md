# Another node's write lost the bytes of a read into other pages

Rank 1. Breaks P5, P32. Given up.

**How it showed.** One thread read with `O_DIRECT` from a local disk into its slice of a shared mapping, and synced it. Another node wrote a byte elsewhere in the file every 20 ms. 23 of 70 rounds lacked bytes, and no call failed.

**Cause.** It came with the cure of [sendfile-misses-writes](sendfile-misses-writes.md): before that, none of 88 rounds did. A mount dropped all of a file's pages at each foreign change, though no program had asked.
So did its kernel at each new size. A drop loses what is on its way into a pinned page, as in [read-into-mapping](read-into-mapping.md).

**Fix.** Only the pages go that another client has changed, whether or not a program has asked. The shard's leader notes where each change to a mapped file lies.
If it lacks one, as after a failover, the mount compares the digests of its pages with the file. With `FUSE_EXPLICIT_INVAL_DATA` a new size drops nothing, and the daemon drops what lies from the lower end on.

**Given up** is a change to the very page that is being filled. Nothing tells the daemon of the pin, and each of the three things that it can do to a page loses something:

- To drop it loses the read.
- To leave it gives old bytes after a `stat` or a lock, and [loses stores](store-equal-to-an-old-page.md).
- To put the new bytes into it loses stores. `fuse_notify_store` copies without a look at what is there, and stops no store. A daemon that stands still just before it is passed over, and the other node's write returns.
  It then wakes, and overwrites whatever has been stored over that write, with no error. Today such a store is kept or gives `EIO`, unless it equals the old page.
  This was built, for just the bytes that the shard told of, and the read was then kept. But with a mapper that stood still for the write, 5 of 5 stores were lost with no error; as it is, all 5 are kept.
  A look at the clock cannot help: a stall just before the notification lost 5 of 5 too. With no fault, three mounts that owned cells of the same pages found 47 old cells in 299 syncs, against none.

All pages still go if the leader lacks a change and they lie in over 256 MiB of the file. They also go at a `stat` below level 3. Over 256 ranges count as one.
To compare any amount was tried. A mount takes in no other change meanwhile, so writers pass it over, and [plain stores are lost](store-equal-to-an-old-page.md) for as long as it takes to read all that is mapped.
In one run with 4 GiB of holes mapped, 3 of 3 stores of the old value were lost, and a `stat` waited 3 s after that. With the bound 1 of 3 was lost, and the `stat` did not wait: it seems that such a drop outlasts a second too.

**The cure that caused this stays,** as the old bugs were worse. Without it a plain store over another node's synced bytes is lost, and `sendfile` gives old bytes, every time and with no fault.
What is left here takes a read that the daemon cannot see, and two nodes in one page at one instant. Without the cure, any `stat` or `fsync` at that instant lost it too.

**Test.** `another_mounts_write_drops_only_its_own_pages_from_under_an_asynchronous_read`, `another_mounts_cut_drops_no_page_before_it_from_under_an_asynchronous_read`,
`where_the_shard_cannot_tell_only_the_pages_go_that_differ_from_the_file`, `a_mapper_is_told_where_others_have_written_unless_a_version_between_is_unknown`,
and in the simulator `pages_that_take_in_only_what_has_changed_are_right_when_a_write_returns_also_after_faults`. `another_mounts_write_loses_no_asynchronous_read_into_the_same_page` is expected to fail.

**Cost.** One more round trip for each catching up, and one at a file's first fetch. Up to 16 MiB in each leader. A new query and its answer, at level 3.
After a failover a mount may read 256 MiB for each mapped file, while its pages are old and a `stat` waits. A page of zeros has a digest too.
