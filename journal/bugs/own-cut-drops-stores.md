# A truncation dropped the stores of its own mount's mapping

Rank 1. Breaks P32, P33. Fixed.

**How it showed.** One process filtered 192 MiB in place through a mapping, and cut the file to what it had kept. `msync` gave `EIO`, and 4 of 192 records were gone from both their places.

**Cause.** Only the latest 128 MiB of pages have a copy of their original. For an older page the file stands in. The new last page was written back after the cut, when the file no longer had all of it.

**Fix.** Before a truncation, or a write to a part of a page, the daemon gets a copy of that page's original, and holds it until the original has followed the change. 0 of 192 records were then lost.

**Test.** `a_program_that_filters_a_large_file_in_place_and_cuts_it_keeps_every_record`, which fails on release 0.3, and `only_a_held_original_follows_a_cut_once_its_copy_is_gone`.

**Cost.** The read of one page for a cut, or two for a write, if they are mapped and have no copy.
