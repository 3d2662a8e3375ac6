# Loads for what `shoal-check` missed

**In force.**

**The problem.** Release 0.3 passed every scenario of `shoal-check`, and attacks on it then found lost data and wrong answers.
Most needed no fault. The judges were not too lenient: no load made the calls. No file was mapped twice in quick succession or
was over 25 MiB, no write was over 1 MiB, and no disk had a page cache that could differ from it. Three promises are also new in
release 0.4: a `read` sees all that was synced before it, a running program gives `ETXTBSY` on every client, and a modification
time is that of the last write.

## Each load catches its bug in release 0.3

These are single runs of a debug build of ebdbdef6 on Linux 7.3, on a very busy machine of 32 cores. The command is
`SHOAL=OLD shoal-check loads NAME --count 0 --dir NEW`: 20 s on four mounts, with no fault. Some loads shared a run.

| load | judged | found in release 0.3 |
|---|---|---|
| `plain-readers` | 4,402 reads | 3,571 missed a synced write |
| `remapped-files` | 12,667 loads and reads, 94 stores | 1,369 missed a write or a saved store; 3 `msync`s gave `EIO`. This was before the writer got its rests |
| `large-mappings` | 344 loads and reads, 2 truncations | Both truncations lost stores, with `EIO`. Cells had 1,000 bytes then |
| `long-writes` | 334 writes, 242 reads | Over 300 calls stalled for over 10 s; 4 reads showed a part of a write |
| `busy-parents` | 4 moves | After each, `getcwd` told the old place; relative paths gave `ESTALE` after 20 s |
| `running-programs` | 552 calls during a run, 133 between runs | 436 breaches, in which a running program was opened to write or truncated |
| `modification-times` | 343 times | 150 lay outside the last write |
| `shoal-check failed-syncs --count 1` | 1 failed write | The log was cut at the failed batch, and both shards waited for an operator |

## What the judges excuse

| judge | excuses | why |
|---|---|---|
| Reads | A client's own unsynced write may be missing after its kill or eviction. Nothing excuses a missing synced write. | Unflushed writes are dropped at an eviction. |
| Mappings | An evicted mapper's pages may be as old as its `open`. It may die of `SIGBUS` as it comes back. | Nobody can drop its pages. A pause of 3 s excuses nothing. |
| `getcwd` | The old place, if the mount was silent or the move took a second, and only until the next relative path. | The kernel asks no file system. |
| Programs | Anything, while the runner's own mount is silent, or once that may have been evicted. | The promise is for a sound mount. `ETXTBSY` after a run's end is a wrong answer. |
| Times | 50 ms for the clocks, and the longest call or silence of the writer in which the commit can have been on its way. | The promise's own words. |
| Stalls | Up to 60 s once faults have begun. Before that `long-writes` and `busy-parents` allow 10 s. | Their bugs end by a timeout of 10 or 20 s. |

One judge, `due_writes`, serves the four loads on bytes. A cell must hold a write that no *due* write follows. A write is due once
it is saved, on its own client once it has returned, and to a client that has seen any part of it. The last rule is the check that
long writes are whole.

## Choices

- **Actors take turns by files outside the file system.** A signal through Shoal would wait for a paused daemon, so no store would
  fall into the pause. These loads therefore run on one machine only.
- **The loads are played by name, without the basic mix.** Starting a program closes copies of all of an actor's descriptors,
  which flushes the writes that other loads keep unflushed on purpose.
- **`failed-syncs` has one metadata server.** With three, the other copies hide the hole in the log.

## What failed

- **A sparse file for the large mapping.** It spared the disks, and release 0.3 passed 7 truncations of 7. The daemon kept its
  copies of pages by their digests, so all pages of zeros were one copy. Every page now differs.
- **A pause of 5 ms between mappings,** to keep the history small. Wrong answers fell from 1,369 to 13 in a run, though the writer's
  rests came at the same time and halved the stores. The load maps at full speed.
- **A failing disk from a sparse image on a full `tmpfs`.** Only blocks that were never written fail there, and the log zeroes its
  blocks ahead of time. ext4's own records failed in their place, and its journal stopped. The image is now a file that
  `shoal-check` serves over FUSE. It fails one write that fills a block, since a log's next append would write a partial block again.

## An independent check

Nine runs with the cures in place covered every load and `failed-syncs`, under faults. Eight broke no promise.
In the ninth the machine's load reached 400 on 32 cores, and servers waited up to 3.8 s. The creates of `busy-parents` then queued for over 60 s,
and one in the moved directory gave `ESTALE`: [a slow queue still defeats a move](bugs/busy-parent-makes-a-move-stale.md).
