# Another node's write lost the bytes of a read into other pages

Rank 1. Breaks P5, P32. Partly fixed.

**How it showed.** One thread read with `O_DIRECT` from a local disk into its slice of a shared mapping, and synced it. Another node wrote a byte elsewhere in the file every 20 ms. 23 of 70 rounds lacked bytes, and no call failed.

**Cause.** It came with the cure of [sendfile-misses-writes](sendfile-misses-writes.md): before that, none of 88 rounds did. A mount dropped all of a file's pages at each foreign change, though no program had asked.
So did its kernel at each new size. A drop loses what is on its way into a pinned page, as in [read-into-mapping](read-into-mapping.md).

**The first fix** dropped only the pages that another client has changed. The shard's leader notes where each change to a mapped file lies; over 256 ranges count as one.
If it lacks a change, as after a failover, the mount compares the digests of its pages with the file, for up to 256 MiB. A change to the very page that was being filled still lost the read.

**The second fix** keeps such a page. A page is made dirty before it is pinned to be filled. So the daemon has the changed pages written back, and drops those that have never been dirty.
The others, and the two ends of each change, get just the bytes in which the file differs from their originals, by `FUSE_NOTIFY_STORE`.
Two mounts that read into neighbouring slices lost bytes by their fourth round without it, and in none of 149 rounds with it.
Nine programs on three mounts that stored, wrote and synced cells of one page found no old or lost cell in 8,157 rounds.

An earlier try at that was taken out. It put in all bytes that the shard told of, and three mounts that owned cells of one page found 47 old cells in 299 syncs.
By reading, that is because a write-back commits its whole page, so the shard also tells of bytes that nobody has changed, and the patch undid new stores there.
And a writer then passed a daemon over that stood still, which woke and overwrote later stores, in 5 of 5 tries. A writer now [waits for that daemon](../file-uses.md), from level 4 on.
Below it, a stall of a second between the daemon's write-back and its patch can still do that, to a store into the very bytes that the other node has written.

**The third fix** patches the pages that have never been dirty too, since one may get its first pin between the write-back and the drop.
Two mounts that read into the two halves of each of 1,024 pages lost a read in 3 of 6 rounds before it, and in none of 24 with it. Release 0.3 lost none in 5.
Pages that have been dirty keep a budget to themselves, so the others cannot use it up.

**Given up** are the pins that this cannot guess, since `invalidate_inode_pages2_range` looks at none and no request tells of one. A pinned page is still dropped if:

- one catching up would take over 256 reads of up to 1 MiB, or over 65,536 patches, for pages of its kind, as writers wait for it;
- it differs from the file, and its original has left the daemon's 128 MiB of copies.

NFS drops all pages at each foreign change.

**Test.** `another_mounts_write_loses_no_asynchronous_read_into_the_same_page` and `two_mounts_that_read_into_neighbouring_slices_of_a_mapping_lose_no_byte` fail without the second fix.
`another_mounts_change_keeps_also_the_pages_that_have_never_been_dirty` fails without the third.
`another_mounts_write_drops_only_its_own_pages_from_under_an_asynchronous_read`, `another_mounts_cut_drops_no_page_before_it_from_under_an_asynchronous_read`,
`where_the_shard_cannot_tell_only_the_pages_go_that_differ_from_the_file` and `threads_on_two_mounts_that_store_into_one_page_lose_nothing_and_get_no_error` are older.

**Cost.** One more round trip for each catching up, and up to 16 MiB in each leader. A writer waits while each mapper reads the changed pages that it has fetched.
To overwrite and sync 64 MiB that another node had mapped writable and read took 0.9 to 1.1 s with the third fix, and 0.2 to 0.3 s before it (three tries, development builds, a busy machine).
A load that races with a patch may see a part of it, as beside a `write` on ext4.
