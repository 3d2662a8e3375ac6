# A mapping's first store was patched over, and loads saw writes in pieces

Rank 1. Broke P33, P34. Fixed, and in no release: what is left gives `EIO`.

**How it showed.** A read-only mapping had fetched a file's pages. A writable mapping on the same node made its first store while another node's mapping changed both ends of that page. The store was gone, and `msync` succeeded.
Also, a load that spun on a read-only mapping saw 60 to 82 of 200 foreign writes of 2 KiB half done. That was 4 to 13 on ext4, and 0 or 1 in release 0.3. [An earlier probe](../twins.md#two-regressions-that-the-last-checks-found) had seen 1.

**Cause.** Until a writable mapping had shown itself, the daemon copied a foreign change into its page in one piece, with the unchanged bytes between. But no request tells of an `mmap` or of a store.

| cure | outcome |
|---|---|
| Always patch just the words that differ | Loses no store. But loads saw 184 of 200 writes half done in the earlier probe, beside nothing but an idle `O_RDWR` descriptor. |
| Have writers mark which ranges they have really written | Not built. It changes the protocol, and a store that follows one write could still be patched over when two later writes flank it. |
| Keep the one copy, and fail a write-back that meets it | Built, in 90adb486. No store is lost in silence, but loads tore as before. |
| **Drop the changed pages, and fail a write-back that meets the drop** | Loads saw 0, 0, 2 and 0 of 200 writes half done. A patch has one form again: the words that differ. |

**Left.** A node's first store into a file gives `EIO` if it falls into a page between that page's last write-back and its drop. The daemon cannot tell that store from a transfer that has pinned the page.
Once a file is mapped through a writable descriptor, a load can see a patch in pieces. No file system makes a long load atomic: ext4's `generic_perform_write` also copies into a page that stays mapped.

**Test.** `a_mappings_first_store_is_not_patched_over_in_silence` and `another_mounts_change_replaces_the_pages_of_a_file_that_is_only_mapped_to_be_read`.

**Cost.** A read-only mapping fetches a changed page again at its next load, and the writer no longer waits for that fetch. The counts above are of development builds on a busy machine.
