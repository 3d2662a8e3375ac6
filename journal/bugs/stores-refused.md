# A store is refused once its page's clean copy has gone

Rank 4 (model-labelled). Breaks P34. Open: no cure has been tried.

**How it shows.** It is what [an earlier fix](foreign-change-drops-every-page.md) left, and a developer (a model) staged it. A node fetches a page, then over 128 MiB of other pages, and then stores into the first.
Another node writes other bytes of that page. `msync` gives `EIO`, and the node's unsaved writes to the file are dropped.

**Cause.** The page and the file both differ from the clean copy, of which only a digest is left. Nothing tells which bytes are stores.

**Cure to try.** Keep the copies on a local disk. It would write out every page that is mapped, and a node may have no disk.

**Test.** `a_store_is_kept_beside_another_mounts_write_though_its_pages_copy_has_gone` is expected to fail.
