# With a backup, the upgrade from 0.4 can stop at the first object server

Rank 4. Breaks P71. Open.

**How it showed.** An independent tester of the latest fixes (a model) upgraded a cluster that had a backup, and files with one parity in a pool that had grown to six servers. After the first object server's restart, `shoal status --wait` failed in 2 of 2 runs. No data was lost.

**Cause,** by reading. Below level 5 [a server rewrites only a small share for each backup](sixth-server-spoils-the-backup.md), and `status` counts the objects that wait as a problem.

**Fix.** None is in this release. The changelog says to go on without `--wait`. Below level 5 those objects could be a mere remark.

**Test.** None.
