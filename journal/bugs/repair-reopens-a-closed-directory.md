# A repair opened a directory that had been closed

Rank 1, as a hole between users. Breaks P141. Fixed, and in no release. Found by an independent tester of the servers' fixes (a model).

**How it showed.** A split directory's home went back to before a `chmod 700`. After the repair, a stranger read 151 files that were made after the `chmod`.

**Cause.** [The first cure of differing stripes](vouched-stripe-keeps-the-old-mode.md) took the home's mode for the right one, and named no path.

**Fix.** The repair leaves only the rights that every stripe gives. If groups or lists differ, only the owner has any, and if owners differ, that is root. It lists each such directory.

**Test.** `after_a_repair_every_stripe_goes_by_…`, which had required the old mode, and `a_repair_gives_a_directory_to_root_alone_if_its_stripes_name_two_owners`. Both fail if the repair takes the home's rights: the first then finds mode 777.

**Cost.** An operator must open such directories again. A repair that is killed does not list them.
