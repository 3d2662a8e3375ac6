# A first `sendfile` beside its own node's write gave bytes past the end

Rank 2 (model-labelled). Would break P33, P40. No bug any more.

**How it showed.** [An earlier probe](first-sendfile-gives-zeros.md) saw it in 1 of 217 calls, before that page's fix. A developer (a model) staged it again: another node cuts a file, and a read-write descriptor's first `sendfile` races writes on its own node.
None of 75 calls gave a wrong length. The race was reached, since the same steps through a read-only descriptor [did in 66 of 75](splice-gives-zeros.md).

By reading, a first fetch that had waited out its second for the size could still have gone wrong. The fix for read-only descriptors covers that too.

**Test.** `a_writers_first_sendfile_beside_its_own_mounts_writes_gives_nothing_past_another_mounts_cut`.
