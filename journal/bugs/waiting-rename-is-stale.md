# A rename that waited for its turn gave `ESTALE`

Rank 4 (model-labelled). Fixed in 0.6. Found by a tester (a model) in [the turns of moves](../move-turns.md), which no release had.

**How it showed.** Nine programs on three mounts made, entered, renamed and removed four directories for 60 s, amid pauses and kills. One of 2,514 calls gave `ESTALE`. With the fix none of 2,925 did. Each is one run.

**Cause.** The wait uses up the kernel's one retry. If the target was absent at the first try, the second got no alias for it. A directory that then came and went needed a third try.

**Fix.** Every rename that may replace its target is sent back as one that displaces a directory.

**Test.** `a_rename_that_waits_for_its_turn_is_not_stale_though_its_target_comes_and_goes`.
