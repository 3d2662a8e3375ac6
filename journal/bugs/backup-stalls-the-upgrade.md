# With a backup, the upgrade from 0.4 stopped at the first object server

Rank 4. Breaks P71. Given up in release 0.5, as the price of a true `status`. Gone in release 0.6, which serves no cluster at level 4; its test went with that level.

**How it showed.** An independent tester of the latest fixes (a model) upgraded a cluster that had a backup, and files with one parity in a pool that had grown to six servers. After the first object server's restart, `shoal status --wait` failed in 2 of 2 runs. No data was lost.

**Cause.** Below level 5 [a server rewrites only a small share for each backup](sixth-server-spoils-the-backup.md), and `status` counted the objects that waited. So the upgrade waited for health, and health for the upgrade. By reading, disks with no room for the rewrites had the same effect.

**Tried, and taken out.** Below level 5, an object that lacked only its second parity did not count while its rewrite could not begin (9ed203b3). The upgrade then went through. But `status` said healthy though two lost servers would destroy files, and a wrong answer is worse than a wait. `status` names the way on instead.

**A cure that stayed.** In two runs the test found one file rewritten, or the backup no longer whole. By reading, the managers tell of no backup while they hear no shard's leader, and the servers took that as leave to rewrite. A server that has heard of a backup now waits instead.

**Not chosen.** Beginning these rewrites only at level 5 would be simpler, but a cluster that stays at level 4 would keep files that two lost servers destroy.

**Test.** `a_backup_holds_up_no_step_of_an_upgrade_though_old_files_lack_their_second_parity` is an expected failure. It also follows the advice to a healthy cluster.
