# Undelete never finished a large tree

Rank 4. Breaks P114 and P115. Fixed. Found by an independent tester of undelete, quotas and scans (a model).

**How it showed.** Three checkpoints of 360,000 files were removed. Each run of `shoal undelete` gave `ENOMEM`, and no file came back.

**Cause.** The walk loaded every deletion of up to 256 directories before it restored any.

**Fix.** A search keeps only the least 131,072 names, or fewer if its user's memory is short, and only the latest file of each. The next search reads again for the rest.

**Test.** `a_tree_with_more_deletions_than_fit_in_memory_comes_back_in_one_run`.

**Cost.** A directory's remaining deletions are read once for each 131,072 names, so the reading grows with the square of a very large directory.

**Rejected.** An index of deletions by name. It is one more row for each kept name, and would not serve what level 4 has stored.
