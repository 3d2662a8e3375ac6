# An `open` to write can wait for a dead writer's eviction

No bug, on a later reading (model-labelled): an `O_RDWR` open makes a writer, and P48 lets a silent client hold other writers up until its eviction. [The semantics](../../docs/use/semantics.md) describe it, and a plain test holds it to that. It was listed as follows.

Rank 3. Open. It is only a wait.

**How it showed.** In [the recorder's seed 6108](../results/reliability-0.4.md) an `open` with `O_RDWR` lasted from 54.1 to 115.4 s. That looked like two evictions in a row.

**It was one, and a fault of the caller's own.** That run's record is gone, but a seed fixes the faults. In a second run:

| s | event |
|---|---|
| 53.5 | Another mount that writes the file is killed. |
| 75.9 | The caller's own mount is silenced. |
| 84.0 | The killed mount is evicted. |
| 116.1 | The caller's mount is back, and its three waiting calls on that file return at once. |

Those calls were two writes and an `fstat`, which must wait for the eviction (P28). No `open` of that file waited this time.

**Why an `open` waits at all.** We found one way, which fits that load. A node's first `O_RDWR` open drops the pages that were fetched before it. From then on a fetch first waits for all earlier writers, since a writable mapping could use its page.
So a reader's page fault holds its page until the eviction, and the drop waits for that page. Beside a paused writer, three such opens took 30.0 s while a reader ran through a mapping. A fourth, beside an idle reader, took under 0.1 s.

**A cure, not tried.** `invalidate_inode_pages2_range` waits for a locked page. The daemon could drop only the pages that it has served, but a fault on one of those can still come first. The reader would wait in any case.

**Test.** `an_open_to_write_beside_a_readers_page_fault_ends_at_a_paused_writers_eviction` has the staging of the former expected failure. The open must succeed within 6 s of the eviction's 30 s, while the writer is still paused. Such an open now [waits beside an idle reader too](open-waits-beside-a-readers-mapping.md), so the test cannot tell the two causes apart.
