# The mount as decisions over two ports

**In force.**

## The problem

Seven of the last eight bugs of release 0.3 were in the mount, and the simulator ran none of it. By the studies of release 0.3, 25 of the 43 files of `fuse` imported each other in one circle,
`Volume` had 126 methods in 20 files, and 13 files read `/proc`. A kernel inode was in three tables, two of which counted its lookups under different locks.

## The design

[The mount](../docs/design/mount.md) describes it. These were the choices. Only the chosen side of each was built.

| question | chosen | not chosen, and why |
|---|---|---|
| What replaces `Volume`? | One type for each family of requests, over a `Superblock` that holds the client, the ports and the tables. Types with state of their own, such as `Fence` and `Watches`, are handed to those that need them. | Free functions over one context with all the state. The imports would form no circle, but nothing would own anything. |
| Where do the checks of the caller, the fence and a read-only mount go? | Into each call of `vfs`. | Into the adapter's dispatch, as before. The old model of the kernel skipped them, and the whole path of a write, so it measured other code than a mount runs. |
| Generic ports, or trait objects? | Trait objects with boxed futures. | A type parameter would appear in every file. A request makes one to three more small allocations instead, which did not show beside a read of `/proc`. |
| How does a port say "unknown"? | Each hint has a default body that says so. The model's blind variant implements three methods. | An `Option` around each answer, which each caller would have had to interpret. |
| How does `vfs` know the daemon's own calls on its mount? | One table in `process`, asked once for each request. | There were two tables, asked up to four times. |
| Who keeps an inode's size and page ages? | Its one record, which shares them with the inode's opens. The record outlasts `FORGET` while a twin's last requests do. | A hold that counts as a lookup. A new kernel inode would have inherited a reply that was still in flight to the old one. |

## Size

Lines of Rust under `src`, with unit tests, at 1a557f00 and just before the split.

| | before | after |
|---|---|---|
| `fuse` | 13,099 | 2,881 |
| `vfs` | | 9,066 |
| of those two, the files of the twin, the block mount, the self-test and scans | 2,788 | 2,839 |
| the rest, against 9,091 in release 0.3 | 10,311 | 9,108 |
| `process`, `bypass-server`, `kernel-model` | | 1,654, 757, 1,293 |
| all | 13,099 | 15,651 |

**The aim of less code was missed.** `fuse` and `vfs` are as large as `fuse` was in 0.3 only because three crates have left them, and the whole grew by a fifth. The model accounts for 745 of the new lines, and the ports and their second implementations for much of the rest.
The guess that much was written twice was wrong. What went: three parsers of `/proc`'s fields became one, two watchers of a long write one, two scans of descriptors one, and two ways to serve a private mount one.
No promise was dropped, so none of the code that keeps them could go.

## Polls

| wait | now |
|---|---|
| Every thread's working directory, each 5 s | Only while the mount is in use. An idle mount checks one known thread for each directory. |
| Open files, each second; twins' digests, each second | Only after a request; only after a fetch. |
| The kernel's `FORGET`s, by a fixed sleep | An event, with the old sleep as its limit. |
| A thread's going to sleep; a reply's landing in the kernel; the kernel's locks for a move; a writer's leaving its call | Still polls. Linux has no event for any of them. |

`statx` calls on `/proc/*/cwd` in 10 s of an idle mount, by `strace`, on a busy machine: 1,487 before and none after. With one process standing in the mount: 9,027 before and 2 after. One run each.

## Cost

Builds at optimisation level 1, on a very busy machine, and with other changes between the two builds.

| | before | after |
|---|---|---|
| The daemon's CPU for 1,500 rounds of `stat`, `open`, `read` and `close`, in ticks | 111, 59, 65 | 71, 71, 72 |
| The generator's CPU for 12,600 ranks on 600 clients `--like mount`, median and range of six, in s | 2.07 (1.89 to 2.41) | 2.29 (2.09 to 2.53) |
| Its peak memory, in MB | 396, 397, 427 | 325, 375, 380 |

So the model costs about a tenth more CPU. It now runs the fence, the path of a write and the bookkeeping of sizes, which it used to skip.

## In the simulator

The model keeps a tree of names whose inodes are forgotten with their last reference. It discards a reply that another has overtaken, as `attr_version` does, counts links down by itself, marks removed directories dead, and has pages for `sendfile`.
Threads sleep for a seeded time between a reply and its use. Five stories race two mounts, each with hints and without. The suite runs two seeds, and 24 have passed.

| planted bug | its past | caught with hints | without |
|---|---|---|---|
| `link-only-the-first-source` | [link-misses-a-replaced-source](bugs/link-misses-a-replaced-source.md) | yes | yes |
| `kill-a-live-directory` | [live-directory-dead](bugs/live-directory-dead.md) | yes | yes |
| `hold-no-mapping`, `trust-replies-with-the-size` | two parts of [sendfile-misses-writes](bugs/sendfile-misses-writes.md) | yes | yes |
| `count-a-removal-twice` | [link-beside-its-own-nodes-rename](bugs/link-beside-its-own-nodes-rename.md) | yes | no: its cure is a hint |
| `keep-stale-pages`, which took real processes | | yes | yes |

The first run found a new bug. Without hints a check is answered as a `stat`, which shows no links for a file that another mount has just replaced. The kernel kept that count, and refused a `link` of the name with `ENOENT`.
The daemon now has the kernel discard such a reply. That was not staged on a real mount.

The model has no twin, no `..`, no symlinks and no refused moves. So mappings and `getcwd`, where the latest bugs were, still run only on real mounts. The port `TwinPages` is where a model of mappings would go.

## An independent check

A model that had not written it read the new code beside the old: every request's entry, names, attributes, extended attributes, the fence, credentials, the bypass, writes, sizes and the table of inodes. No dropped check of permissions, of the fence or of a read-only mount was found, and no inverted order of locks.

| found | how | cure |
|---|---|---|
| An `open` that waited 22 s for its shard returned to a mount that counted as idle. Its file was never watched, so after a `chown` elsewhere the new owner's `fchmod` gave `EPERM`. The code before the rewrite was right. | Staged on real mounts | The end of an open counts as use. |
| One search decided for good. A process that forked and exited in its midst, or a pause of the daemon's just after a `chdir`, could leave a working directory unwatched for as long as the mount was idle. | Read; only the rule has tests | `watches/searches.rs` counts time in searches, and makes several after a directory has gone. |
| The port had narrowed `a_stat_walks_again_though_an_rmdir_before_it_has_had_a_second_try` to one predicate. | Read | It asserts the `ESTALE` and the second answer again. |

**Left as it is.** A walk's `ESTALE` is not noted, so `enter_directory` may ask for a retry that is spent. By our knowledge of Linux, which was not staged, that affects only the `open` of a directory: other calls have one retry for the walk and another for the rest.
It needs a move that the kernel has refused for 10 s. To note the retry would take theirs from `link` and `stat`, and let that `open` have an inode whose `flock` excludes nobody.
A second reading found no third choice, as no reply gives an `open` another try. The loud error is the better one, and its trigger and effect are those of [the known issue](../docs/known-issues.md#wrong-errors) of a refused move.

**Not tried.** Kernels before 6.18, the block mount, the tripwire, the private mounts' set-up, and idleness with `kernel_cache`.

## Circles

The mount's five crates have no circle of imports by any reading. Elsewhere under `crates/client` the test lets a module use the modules that it is a part of, since `Client` and `Session` have methods in many files.
It had one exception, the client's cache and its recent listings, until their type moved into the cache.

## At release 0.4

`fuse` has 3,335 lines and `vfs` 9,728, which is 1.44 times the `fuse` of release 0.3, new features included.
The four planted bugs `link-only-the-first-source`, `kill-a-live-directory`, `count-a-removal-twice` and `trust-replies-with-the-size` were tried again. Each one's story failed with it, and passed without.
