# A restore after most object servers were removed stayed unhealthy

Rank 4. Bears on P153. Fixed. A lead of a tester (a model).

**How it showed.** In the simulator, five of eight object servers were drained and forgotten, and an earlier backup was restored. The drains were repeated, and never ended: the five "still own placement groups".

**Cause.** Groups narrow only once every owner has caught up. A removed server was marked as catching up, [since another held its position's fragments](restore-after-growth-hides-files.md), and no server was left to be its heir.

**Fix.** An owner that is both gone and draining is not waited for.

**Test.** `a_backup_is_restored_after_most_of_its_object_servers_were_removed`.

**Cost.** None. Such a backup is not the latest, so the files that the first drain wrote again are lost. The narrowing ends once the operator has deleted them.
