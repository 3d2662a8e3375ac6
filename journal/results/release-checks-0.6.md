# The release checks of 0.6

**A record of runs.** None showed a loss of data or a new wrong answer. **The simulator ran far fewer seeds than the 20,000 that were aimed at, and no one commit had all the checks.** All causes are model-labelled.

A model ran these on one machine of 32 cores with Linux 7.3, beside other work, at a load average of 60 to 490. The kernel's tests used development builds, and the rest release builds.
The last change to the product, 1273172c, cures a deadlock in `vfs`, and had none of these checks. The seeds do not run that crate.

| check | at 7c9998f1 | at 920f8e96 |
|---|---|---|
| New seeds, with three replicas and with five | 3,050 and 1,920 passed, and none failed | 1,590 and 800 passed, and none failed |
| The 162 tests of `make test-kernel` | 122 passed, two could not start, and 38 had no verdict | Those 40 passed, as did the test of round trips, and the seven others that were run again |
| An NFS gateway beside crowds of creates | Right | Right |
| xfstests | No new failure | |
| The package, by the install guide | It ran the checkpoint, and none of its pages' 377 links is dead | The same |
| The upgrade from 0.5 | Every byte was right | The same |
| `cargo deny check` | It passed. The only advisories at hand were of February 2025, so that part shows little. | The same `Cargo.lock` |

The seeds came in tens from 22 families, from each family's 15,000th at 7c9998f1, and from its 17,000th, 17,500th and 18,000th at 920f8e96. The families of five replicas also gave the seeds 10,000, 20,000 and 30,000 higher. Those of the change feed gave seeds 10,000 lower.

## Linux 6.1

The kernel was Debian's 6.1.0-61, in the emulator. The tests' runner was called directly, with up to nine machines.

**The other 40.** With about a third of a core for each machine, two tests could not form their clusters in 180 s, and failed. We ended six after 18 to 30 minutes, and one whose kernel had printed nothing for 17. The other 31 had not begun. With a larger share of the host, all passed at the first try.

**The test of round trips** passed for all four kinds of calls, with 21 ranks and with 128, now that it slows the mount's clocks. `make test-kernel` had left it out, and now has it.

**[The three corners](../a-mounts-rank.md#on-linux-61) that differed are a race in the study's script.** It takes a create to have begun after 33 ms, but the creator may still be waiting for the directory's lock. We read the creator's kernel stack before each of 150 calls on its name:

| the creator was | `stat`, `rename` and `unlink` that found the file | `ENOENT` |
|---|---|---|
| before its create | 68 | 11 |
| in its create, or held after the early answer | 71 | 0 |

Each outcome left the names that its order implies. In four runs of the whole script no corner differed, while its mounts counted about 2,000 early answers a run. Two of those runs waited for that stack.

**The gateway** was Ganesha 4.3, and its client was Linux's own, by NFS 4.1 with `noac`. In each of six directories, 12 threads each of the NFS client, the gateway's mount and another mount made 84 files, and raced for 12 of those names with `O_EXCL`.
Each name had one winner, and all three saw the same names, inode numbers and bytes. The 84 open files of the last directory outlasted its move and a restart of Ganesha. The mounts answered over 450 creates early in each run. The NFS client won races only when the others began 3 s late.

## xfstests

The version, the setting and the tests left out are [as before release 0.4](../xfstests.md#before-release-04). Of 815 generic tests **204 passed, eight failed,** 525 skipped themselves and 78 were left out.
The eight failed then too: 003, 394, 424, 490, 504, 568, 631 and 701. The long tests 208, 521, 522 and 551 were not run, and one more test skipped itself than then.

Eleven of the 204 needed a second try. 074, 089, 127, 476, 642, 707 and 748 took over the first try's 200 s, 464 and 590 filled its 10 GB, and the `nosuid` of 128 and 129 contradicts `allow_suid`.

## The package and the upgrade

Thirteen hosts each had their own network namespace and their own overlay of the system, with no checkout. The commands were those of [the install guide](../../docs/admin/install.md), [the changelog](../../CHANGELOG.md#upgrade-from-05) and the page on recovery, and none was wrong.
**Neither systemd nor sshd ran:** scripts stood in for `ssh`, `scp` and `systemctl`. `packaging/build-deb` packed a finished build.

Release 0.5 (44b707c5) filled 25 servers with 27,826 files, most of them small, in two pools. It kept two deleted trees, and took a backup. Until the switch was over, 16 threads on two mounts of 0.5 wrote, overwrote, read, synced and removed files. At 7c9998f1 none of their 64,000 steps failed, and the slowest took 2.0 s. The other mount compared every byte after each of these:

| after | files, at 7c9998f1 |
|---|---|
| The servers' upgrade | 29,839 |
| A roll-back to 0.5 | 31,852 |
| A second upgrade, and the switch to level 6. No blob file was left by the end of the comparison. | 33,865 |
| The clients' upgrade | 37,561 |
| A restart of all, with both kept trees undeleted | 39,574 |
| The restore of 0.5's backup on empty metadata disks, with a kept tree undeleted again | 27,826 |
| A second switch to level 6 | 28,639 |

`shoal fsck` found no flaw. Our script failed three times:

- It described a pool of three servers, which `shoal init` refused.
- It left the managers out of the restore, and `shoal status` said that the disks were of another file system.
- At 920f8e96 its `systemctl` started two servers before their predecessors had freed a port, and did not try again as the real unit does. We started both by hand.
