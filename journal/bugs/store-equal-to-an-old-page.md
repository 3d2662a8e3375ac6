# A store was not seen where it equalled an old page

Rank 1. Broke P11, P27, P34. Fixed from level 4 on.

**How it showed.** One node had a page of zeros mapped, and its daemon was paused. Another wrote the number 1 there and synced. The first then stored 0 over it. `msync` succeeded, and the file kept 1.

**Cause.** A store shows only as a difference from the page as it was fetched ([mappings-share-a-page](mappings-share-a-page.md)). So a write must not return while an old page exists. But the shard passed a silent mapper over after one second.

**Fix.** The shard [logs its mappers](../file-uses.md). A writer waits until each has dropped its old pages or has been evicted. After an eviction the mapper's `msync` gives `EIO`.
A new mapper likewise waits for a silent holder of a write lock, which would not know that it must announce its writes.
A call whose wait fails now reports that. And a truncation no longer gives the wait up when its own mount has another's change to catch up with.

**What failed.** Release 0.3 gave this bug up, in the belief that a writer would have to wait for ever. It also tried to refuse a page that shows no store. Disjoint cells then gave `EIO` within seconds,
as a page can be written back between a store's fault and the store.

**Test.** `a_write_waits_for_a_paused_mapper_whose_next_store_is_kept_though_it_equals_the_old_page`, `a_writer_waits_for_a_silent_mapper_until_it_acknowledges_unmaps_or_is_fenced_under_any_leader`,
`truncations_by_two_mappers_wait_for_a_paused_third_and_not_for_each_other` and `a_new_mapper_waits_for_a_silent_writer_whose_lock_told_of_none`. The planted bug is `pass-over-silent-mappers`.

**Cost.** A dead mapper holds the file's writers up until its eviction, 30 s, and a dead writer holds up a new mapper's first page. Each mapping that can store logs two records, and its first page waits for one of them.
