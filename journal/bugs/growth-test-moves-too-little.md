# Some placement groups gave newcomers too little

Rank 4. Fixed in release 0.6.

**How it showed.** `a_repair_waits_for_the_object_servers_that_were_added_after_the_backup` failed in one of four full runs, after 125 s. Its log was lost.

**Cause.** The test grows six object servers to 14, and waits 120 s for the six to hold under three fifths of the bytes. Its small files lay in 6 of the 30 placement groups. The managers even out positions, not bytes, and which positions move depends on the order in which the new servers report.
In 61 runs of those steps, the six kept 40 to 60% of the bytes. One run ended at the limit, and ten at 58%. That is the test's first wait, which fits the 125 s.
The balance went through the groups by number, so the first groups served every newcomer. In a unit test of the planner, the last six groups kept three of their five positions when all newcomers reported at once. When those came one by one, the last nine kept all five.

**Fix.** The groups that have rested longest go first, and equals by lot. In 32 paces of growth no group then kept over three positions, and no six neighbours all kept three.

**Test.** `every_group_gives_newcomers_their_share_at_whatever_pace_those_report` fails without the fix. The first test has its small files again, and a twin has full objects.

**What it brought out.** With the new order, `files_survive_any_domain_though_the_third_is_too_small_if_the_others_have_room` failed. A tiny disk now had several objects to rewrite, and its server paced them by a hundredth of its own size, which was one in 45 s. A server whose rewrites go to other disks now paces them by those.

**First answer.** Release 0.5 called the test weak, and changed its workload to a full object in each group. That hid the uneven moves.

**Wrong guesses.** [The entering of stray holders](restore-after-growth-hides-files.md) and [the bar on bare disks](restore-admits-bare-mount-points.md) were suspected. Neither acts before the restore.
