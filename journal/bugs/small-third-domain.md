# A third failure domain that is too small leaves the cluster unhealthy

Rank 3. Bears on P62. Fixed while the other domains have room, and else given up. From the list of known bugs.

**How it shows.** Two full disks are added, as a third domain, to eight in two domains. After three minutes some objects still would not survive the loss of a domain, and `shoal status` asks for room. Every file can be read. Once the two disks have room, the cluster heals by itself.

**Cause.** Three domains promise that every file survives the loss of one, so [old objects are written again](old-objects-stay-crowded.md). In release 0.5 that waited while a disk of the pool was full.

**Fix.** [Rewrites go around full disks](one-full-disk-stops-rewrites.md). An object then gets two fragments in each large domain, which takes twice its size. The bug is left where those domains lack that room.

**Why there is no cure for all sizes.** To survive the loss of the largest domain, the other domains must hold as many bytes as the files have. Two domains of four disks can hold over five disks' worth of files. With a third domain of one disk, only five disks are left after the loss. No code or placement changes that, and to call such a cluster healthy would break P70.

The system stops before that bound, since it gives each domain about the same share of an object. A layout weighted by the domains' sizes was not tried.

**Test.** `files_survive_any_domain_though_the_third_is_too_small_if_the_others_have_room`. `a_third_domain_that_is_too_small_loses_nothing_and_asks_for_room` fills the other domains too, holds the expected failure, and checks the rest of the story.
