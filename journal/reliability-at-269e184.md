# The recorder's runs up to 269e184

**A record, and no decision.** It is of an earlier release.

These came before [the present results](results/reliability.md), which tell of the recorder. The builds were optimised debug ones.

In their order, from before the fixes on. *All* has every load and draws from every fault, and *kills* only kills. *Starved* has starved threads and four loads on shared files.
*Evictions* has evictions, kills and pauses, and six loads on locks and shared files.
Seed 122 has only paused or cut mounts, killed roles and cut links. In *two builds*, ff69997 founded the cluster, and nodes came back on either build.

| commit | seed | kind | seconds | faults | calls | broken |
|---|---|---|---|---|---|---|
| ff69997 | 101 | all | 180 | 22 | 719,820 | **P11, P12, P27, P28, P40** |
| ff69997 | 102 | all, preloaded | 180 | 28 | 568,820 | **P11, P12, P27, P28, P40, P58** |
| 1759f18 | 103 | all, preloaded | 150 | 18 | 424,329 | **P11, P12, P40, P58** |
| 56711f5 | 104 | starved † | 120 | 19 | 332,134 | none |
| 1f8206f | 105 | all | 180 | 25 | 434,952 | none |
| b663492 | 106 | all, preloaded | 180 | 28 | 623,615 | none |
| d8f23c3 | 107 | evictions † | 300 | 82 | 294,967 | none |
| 69e8ab5 ‡ | 108 | all | 180 | 30 | 262,416 | none |
| 9400b34 | 109 | all, preloaded | 180 | 23 | 440,073 | **P7, P11, P12, P58** |
| 9400b34 | 109 | all, again, preloaded † | 40 | 4 | 95,852 | none |
| ef66a6d ‡ | 110 | all | 180 | 28 | 461,874 | none |
| 2ed5440 | 111 | two builds † | 120 | 31 | 266,929 | none |
| b3db903 | 112 | all, preloaded † | 100 | 27 | 299,701 | none |
| 978fe07 | 113 | kills | 120 | 74 | 295,754 | none |
| 978fe07 | 114 | starved, preloaded † | 120 | 22 | 344,958 | none |
| 978fe07 | 115 | evictions, preloaded † | 300 | 66 | 416,164 | none |
| 978fe07 | 116 | one fault at a time | 200 | 14 | 551,886 | none |
| 269e184 | 117 | all | 180 | 30 | 703,686 | none |
| 269e184 | 118 | all, preloaded | 180 | 24 | 913,095 | none |
| 269e184 | 119 | evictions † | 300 | 76 | 464,269 | none |
| 269e184 | 120 | starved † | 120 | 18 | 415,958 | **P11, P33, P66** |
| 269e184 | 121 | starved, preloaded † | 120 | 15 | 477,961 | none |
| 269e184 | 122 | one fault at a time † | 130 | 12 | 513,322 | none |
| 269e184 | 123 | evictions, preloaded † | 150 | 24 | 232,996 | none |

† It did not wait for collection. ‡ A draft of 2ed5440, which is not in the history.

- **101 to 103** met [zeros-in-a-cut-log](bugs/zeros-in-a-cut-log.md), and the first two [read-skips-earlier-write](bugs/read-skips-earlier-write.md), before their fixes. P11, P12 and P58 count the same calls again.
- **109** had 2,749 calls fail within 50 s, most with `ENOSPC`, and the rest with `EIO` or `EFAULT`. Three other clusters got `ENOSPC` at that moment, as another test seems to have filled the machine's disk.
  No saved data was lost. The short run with the same seed was to find the cause, and does not replace it.
- **120** had one copy out of a mapping in which 2 KiB were no one write's. Another mount had just overwritten them, and an `fsync` on the reader's mount, which drops old pages, was under way.
  So the page was probably replaced in mid-copy, and a mapping is not promised a whole write. But the record does not keep the bytes, so **that is not proven**. The judge was left as it is.
  A probe of that race tore nothing in 2.6 million copies. With an `fstat` on that mount and an `fsync` by the writer added, it tore 243 such cells in 1.4 million, each a mix of real writes.

## Other attacks

These ran once each on real processes, at 978fe07.

| what | what happened |
|---|---|
| All three metadata servers on old disks for over a minute, with the managers down | **A mount was served the past** for 12 of 24 files ([two-old-disks](bugs/two-old-disks.md)). With the right disks back, all 24 read right. |
| The managers on old disks too, and every node restarted | With the right disks back, **the managers stayed stopped** until a vouch ([old-managers-stop-the-right-ones](bugs/old-managers-stop-the-right-ones.md)). Then all 24 read right. |
| Cuts and extending writes in a page that is being stored into | **One write became zeros**, in 16,367 steps ([zeros-in-a-mapped-last-page](bugs/zeros-in-a-mapped-last-page.md)). |
| Truncations on another mount, beside a reader and extending writes | Nothing hung in 114,660 calls. |
