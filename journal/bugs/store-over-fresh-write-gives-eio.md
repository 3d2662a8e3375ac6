# A store over another node's unfinished write gives `EIO`

Rank 4 (model-labelled). Breaks P34, P101. Fixed for a page that has all of the write; the rest is given up.

**How it showed.** [An independent check of twins](../twins.md#an-independent-check) (a model) found it. A program stored over another node's write as soon as a load showed it, and its `msync` gave `EIO`.

**Cause.** A page's clean copy follows only after the patch. A write-back in between found a store over a changed byte, beside changed bytes that it took for missing from the page. To keep those might have undone a part of the store.

**Fix.** A changed byte that the page already has no longer counts as missing.

**Left.** A write whose changed words are not neighbours takes several patches. A write-back between two of them cannot tell an unpatched byte from a store of its old value, and still fails.
It cannot wait for the patches: they need the page's lock, which `fuse_page_mkwrite` holds while it waits for the write-back. To patch in one piece was built earlier, and [overwrote stores](first-store-is-patched-over.md).
A store that puts an old byte back in the patch's own range also still fails.

**Test.** `a_store_over_a_number_is_kept_though_another_mounts_write_of_it_has_not_returned` fails without the fix. `a_store_is_kept_in_a_page_that_has_only_a_part_of_another_mounts_write` is expected to fail.

**Cost.** None.
