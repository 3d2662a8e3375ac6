# After a vouch, a directory's stripes kept different modes

Rank 1, as a hole between users. Breaks P50, P51 and P155. Fixed from the repair on. Found by an independent tester of the operator's tools (a model).

**How it showed.** Split directories got a new mode, owner, list and project. Half of the metadata servers then started on earlier disks. After the repair `fsck` passed, and `ls -ld` showed mode 0700. A stranger with the preload library still made a quarter of 200 files there, and a quarter of the new files left the project.

**Cause.** Each stripe judges by its own copy of those settings. `fsck` compared only counts, parents and lists of stripes.

**Fix.** `fsck` also compares owners, modes, lists, projects, layouts and flags. The repair gives every stripe [the same ones](repair-reopens-a-closed-directory.md), in one transaction.

**Test.** `after_a_repair_every_stripe_goes_by_the_mode_and_project_that_the_directory_shows`.

**Cost.** The order `MatchStripes`, in level 5.

**Left.** The stripes differ until the repair, for which `shoal status` asks.

**Rejected.** Taking the stripe with the latest change time. Every create moves that time, also on a stripe with old settings.
