# Limits that were written down in place of a cure

**A record, and no decision.** It is of an earlier release.

Fourteen commits answered a failing run with a sentence in the documents. This is what has become of each. One that stays is a [known issue](../docs/known-issues.md), and narrows no promise.

| commit | the limit | now |
|---|---|---|
| 37eeea1 | A reader can see zeros after an append. | [Gone](bugs/zeros-in-a-cut-log.md): reads do not use the page cache. |
| d1a26ce, eb42fc5 | A read can show a part of a write, or stop short, and the judges excuse that. | [Gone](bugs/torn-cached-read.md), and so are the excuses. |
| f67c23e | A `stat` can miss growth beside a `truncate` by name. | [Gone](bugs/stat-misses-growth.md), but for a daemon without `CAP_DAC_READ_SEARCH`. |
| 9992cd5, d61be2d | Before Linux 6.6 a read can show a part of a write, and a store can undo a write or a hole. | [Gone](bugs/store-undoes-a-cached-write.md). Those kernels refuse shared mappings instead. What the two say of sizes is as for f67c23e and 9f08b47. |
| 0162718, c1f9b19 | A group bears one bad disk at a time, and two lose data without a word. | It now stops, and says so. [Two old disks](bugs/two-old-disks.md) leave a window. |
| 9f08b47 | A split directory's size and links can be out by one. | [Gone](bugs/split-directory-counts.md), from level 3. |
| 0ed7666 | A directory that is moved twice during an `rmdir` is taken for removed. | [Gone](bugs/live-directory-dead.md). |
| 9aa2b34 | A `stat` gives `ENOENT` beside exchanges. A removed directory has no owner. A live writer is missed when its relay fails. | The [first](bugs/descriptor-follows-name.md) and the [last](bugs/reader-passes-a-live-writer.md) are gone. [A removed directory](bugs/removed-directory-forgets.md) has its owner, and its page tells what it may still forget. |
| 6e91bb5 | `fallocate` reserves nothing, overwritten bytes keep their space for 45 s, and some calls differ from ext4's. | They stay. No cure was tried. |
| 1f97d1b | A leader whose link is full cannot hand over. | It stays. It now costs 1 s, where it cost an election and a lease. |
| f602585 | The waits for silent writers add up, so an `ls -l` of a dead job's files can take 30 s. Only a stuck client's *cache* locks end within a second. | An `ls -l` waits 1.5 s once. It stays for a program that opens such files without listing them. Write locks and file locks last until the eviction. |
