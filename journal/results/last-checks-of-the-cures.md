# The last checks of the cures of 0.6

**A record, and no decision.**

All ran on one machine at loads of 75 to 270, beside each other. Causes are model-labelled.

## The testers' scripts, on be30ec1e

The nine scripts of the bugs that were open in 0.5 ran three times. All 26 runs that gave a verdict held, and so did the nine controls. Once `stat-shows-a-size-that-never-was` did too little to give one.

Of the 211 scripts of bugs that were cured earlier, 193 held.

| scripts | outcome | cause |
|---|---|---|
| Ten about evictions | No verdict | Their root witness keeps a lost lock, which now fences root. [Other tests stand for them](changed-tests-0.6.md). |
| `hung-disk-hangs-closes --pair`, `vouch-wipes-the-current-disk`, `unlink-before-repair-loses-a-file` | Two fail, and one has no verdict | They require a write with one copy, or service before the repair. Other tests stand for them. |
| `many-flocks` | Failed twice | [A new bug](../bugs/each-lock-looks-at-every-holder.md), since fixed. It then held. |
| `undelete-never-ends-a-large-tree` | No verdict, three times | A user's `shoal rm -r` of 1,080,000 files took over 200 s, as it now goes through the kernel. It held on 0.5. No other test stands for that size. |
| `scan-misses-a-replaced-file` | No verdict, twice | It did too little, and on 0.5 too. |
| `slow-read-discards-log` | No verdict | Its log was too short. It held on c191788c. |

## The promise check, on c191788c

Seed 611, preloaded: 268,276 calls and 15 faults. No confirmed data was lost. One break matches no known trigger: **`getcwd` once missed another node's move with no fault,** at a load of over 200. It was not traced. The other breaks are known issues.

## The suite

| commit | test that failed | cause |
|---|---|---|
| be30ec1e | `contended_histories_…` made 1,894 calls of the 2,000 that it needs | A load of 250, probably. It passed on c191788c. |
| be30ec1e | `the_servers_count_the_same_requests_…` | [The extra `getattr`](../bugs/flaky-request-counts.md), still unexplained. |
| be30ec1e | `no_imports_form_a_circle` | A real circle, since undone. |
| c191788c | `sqlite_loses_no_committed_row_to_evictions_…` | The test's helper evicted the wrong mount. Another model read the new helper, and found it as strict. |

That model also read the judge's narrowed excuse for a late `EIO`. It still excuses a descriptor whose only write failed in the fault, and one that has only created or mapped its file. That is wider than P44, and open.
