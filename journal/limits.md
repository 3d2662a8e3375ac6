# Limits that were written down in place of a cure

Fourteen commits answered a failing run with a sentence in the documents. This is what has become of each. One that stays is a [known issue](../README.md#known-issues), and narrows no promise.

| commit | the limit | now |
|---|---|---|
| 37eeea1 | A reader can see zeros after an append. | Gone: reads do not use the page cache. |
| d1a26ce, eb42fc5 | A read can show a part of a write, or stop short, and the judges excuse that. | Gone: likewise. |
| f67c23e | A `stat` can miss growth beside a `truncate` by name. | It stays only for a daemon without `CAP_DAC_READ_SEARCH`. |
| 9992cd5, d61be2d | Before Linux 6.6 a read can show a part of a write, and a store can undo a write or a hole. | Gone. Those kernels refuse shared mappings instead. |
| 0162718, c1f9b19 | A group bears one bad disk at a time, and two lose data without a word. | It now stops, and says so. [Two old disks](bugs/two-old-disks.md) leave a window. |
| 9f08b47 | A split directory's size and links can be out by one. | Gone. |
| 0ed7666 | A directory that is moved twice during an `rmdir` is taken for removed. | Gone. |
| 9aa2b34 | A `stat` gives `ENOENT` beside exchanges. A removed directory has no owner. A live writer is missed when its relay fails. | Gone, but [a removed directory](bugs/removed-directory-forgets.md) is known only to the nodes that hold it. |
| 6e91bb5 | `fallocate` reserves nothing, overwritten bytes keep their space for 45 s, and deadlocks among locks are not detected. | They stay. |
| 1f97d1b | A leader whose link is full cannot hand over. | It stays, and costs 1 s. |
| f602585 | Only a stuck client's *cache* locks end within a second. | It stays: its write locks and file locks last until its eviction. |
