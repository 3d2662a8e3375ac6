# A store is refused once its page's clean copy has gone

Rank 4 (model-labelled). Breaks P34. Fixed in release 0.6, for 4 GiB of pages on each node.

**How it shows.** It is what [an earlier fix](foreign-change-drops-every-page.md) left, and a developer (a model) staged it. A node fetches a page, then over 128 MiB of other pages, and then stores into the first.
Another node writes other bytes of that page. `msync` gives `EIO`, and the node's unsaved writes to the file are dropped.

**Cause.** The page and the file both differ from the clean copy, of which only a digest is left. Nothing tells which bytes are stores.

**Fix.** Copies that leave the memory go to the daemon's overflow file, 256 at a time. Each page holds its own copy, so a copy that a write-back has replaced gives its room back. A copy is checked against its digest when it is read.

**Left.** The file takes 4 GiB of copies, and a node may have no disk. A later copy is then lost as before, and its store is refused with `EIO`. To keep all copies would take as much disk as the node has memory, and would write out all of a large input that is mapped through an `O_RDWR` descriptor.
A store that [races another node's write of its page](store-over-fresh-write-gives-eio.md) is refused too.

**Test.** `a_store_is_kept_beside_another_mounts_write_though_its_pages_copy_has_left_the_memory` was an expected failure. `without_its_copy_a_page_is_written_back_only_over_its_clean_copy` shows the case that is left.

**Cost,** by counting. One local write of 1 MiB for each 256 pages beyond the first 128 MiB, until 4 GiB are in use. A page's record grows from about 30 to about 120 bytes.
