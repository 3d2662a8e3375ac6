# Another node's write lost the bytes of a read into other pages

Rank 1. Breaks P5, P32. Fixed: what is left gives `EIO`.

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

**The fourth fix** ends two silent drops that the third had left: beyond a budget of 256 reads or 65,536 patches, and where a page's original had left the daemon's 128 MiB of copies.

| question | option | outcome |
|---|---|---|
| Where does a lost original come from? | A file on the local disk | Not built. It would write out every page that is mapped, on nodes that may have no disk. |
| | The file's earlier extents | Not built. They are collected after 45 s, and an original also has the node's own patches. |
| | **The kernel's page** | A page without stores equals its original, and the digest proves that. A page with stores is written back, which leaves a copy or gives `EIO` as before. |
| What bounds a writer's wait? | A budget, and then a drop | The bug. |
| | Nothing | Not built. After a failover the shard knows no ranges, and a writer would wait while every cached page is compared. |
| | **Pages that have been dirty are always patched, the others for 10 s** | Only a page that has been dirty can be pinned to be filled. |

Every drop for a change now goes through `Twin::give_up`. It fails the file's descriptors if the page has been dirty, or is written back during the drop.
So the comparison of digests after a failover, the two budgets and the lists of unpatched pages are gone. Originals now follow once for each page and batch, where each patch had pushed one more copy into the cache.

**Left, with `EIO`:** a page that has stores or has been filled through a pin, once its copy has gone; a page that cannot be patched because the file cannot be read; and [a first store during a drop](first-store-is-patched-over.md).
No test stages the pinned page, the failed read or the limit of 10 s.

NFS drops all pages at each foreign change.

**Test.** `another_mounts_write_loses_no_asynchronous_read_into_the_same_page` and `two_mounts_that_read_into_neighbouring_slices_of_a_mapping_lose_no_byte` fail without the second fix.
`another_mounts_change_keeps_also_the_pages_that_have_never_been_dirty` fails without the third.
`another_mounts_write_loses_no_read_into_a_page_whose_copy_has_gone` and `another_mounts_write_loses_no_read_into_a_mapping_however_many_patches_it_takes` fail without the fourth.
`another_mounts_write_drops_only_its_own_pages_from_under_an_asynchronous_read`, `another_mounts_cut_drops_no_page_before_it_from_under_an_asynchronous_read`,
`where_the_shard_cannot_tell_only_the_pages_go_that_differ_from_the_file` and `threads_on_two_mounts_that_store_into_one_page_lose_nothing_and_get_no_error` are older.

**Cost.** One more round trip for each catching up, and up to 16 MiB in each leader. A writer waits while each mapper reads the changed pages that it has fetched.
To overwrite and sync 64 MiB that another node had mapped writable and read took 0.9 to 1.1 s with the third fix, and 0.2 to 0.3 s before it (three tries, development builds, a busy machine).
With the fourth fix, to overwrite and sync a mapped file took 0.6 and 1.1 s for 64 MiB (0.6 s before), 3.4 and 4.5 s for 320 MiB (6.2 s before), and 1.1 s for every fourth word of 4 MiB (0.7 s before, by dropping most pages).
Those are single runs of development builds on a busy machine. A writer can wait for as long as it takes to compare every page that the mapper has stored into.
A load that races with a patch may see a part of it, as beside a `write` on ext4.

**An independent check** of the fourth fix read it, and found no fault. For 40 s one mount stored 17,694 words through a mapping, while another wrote 949 words between them, and lengthened and cut the file within the mapping's last page. No word was lost, and no call failed.
It did not try an outage during a patch, the limit of 10 s, or a pinned page that was filled after its copy had gone.
