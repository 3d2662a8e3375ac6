# Before Linux 6.6 a store undid a synced write

Rank 1. Breaks P32, P34. Fixed.

**How it showed.** On one mount, a store undid a synced write to other bytes of its page.

**Cause.** The page was fetched anew between the kernel's copy of the write and its request.

**Fix.** No write goes through a page, and such a kernel refuses the shared mapping.

**Test.** `reads_and_writes_never_go_through_the_page_cache` and `a_shared_mapping_is_refused_just_where_it_would_take_writes_through_the_page_cache`, under `make test-kernel`.

**Cost.** As for [cached-write-stores-zeros](cached-write-stores-zeros.md).
