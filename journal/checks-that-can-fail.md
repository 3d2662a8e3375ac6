# Checks that can fail

**In force.**

The cluster tests ran each scenario of the harness, and forgave every breach of the promise `Prompt`, since a busy machine can
miss a limit of a few seconds. Then a missed live writer came to be filed under `Prompt`, if any look nearby had taken a second.
So `make test` passed a wrong answer, and would have passed a stall of 29 s where 2 are promised.

## Limits on time

| option | |
|---|---|
| Enforce them in the cluster tests as they are | Not built. Those tests run beside each other, and half a second for a bystander's slowest call says more about the machine than about us. A test that fails by chance gets run again. |
| Run those two tests alone | Not built. It adds two minutes, and does nothing about the host's other guests. |
| Enforce them in the simulator only | A limit on real processes would be lost, and threads and disks are what the simulator lacks. |
| **Exact in the simulator, and with slack in the cluster tests** | Chosen. |

`deadlines.rs` plays the stuck holder and the death in mid-checkpoint on simulated time, with the limits as promised: 2 s, half a lease
and 5 s. Each also has a floor, so that it fails if the fault held nobody up. `shoal-check` keeps its limits. The cluster tests
give it `--slack 4`, and forgive nothing. On a machine with two to three times as much to run as it had cores, a debug build took
1.51 s for the slowest conflicting call, 0.10 s for a bystander's and 2.63 s for the slowest close. So the slack was not needed that time.

A breach that comes with a record as evidence can no longer be filed under `Prompt`: the judge asserts it.

## What else passed

We read each judge, and asked what a wrong system could answer. Each of the first seven has a story in `verdict/tests.rs`, which the old judge fails.

| a wrong answer that passed | why |
|---|---|
| A live writer missed beside its own close, or a size beyond what was written | The first was excused, and nobody had thought of the second. |
| `ENOENT` for a file that had been made, in topics other than names and documents | It was among the topic's refusals, and the judge looked only at calls that succeeded. One such answer to an owner's change also turned off every later check of that file. |
| `ENOENT` through a descriptor of an unlinked file | The same, in the one topic that is there to check that an open file outlives its name. |
| Appends in the wrong order | Each was only counted. |
| A counter under a range lock that jumped ahead | It had only to rise. |
| Any error at all on a client that had been struck | `EACCES` is no more excused there than elsewhere. |
| An empty history, a record that no topic judges, a topic whose every call was refused | Nothing was contradicted. This found at once that `vouch` never read back the change that had waited for the operator. |
| Replicas that had diverged | Clients see only the leader's copy. The servers' logs are now searched. |
| In the simulator, `EIO` after an eviction that no fault had earned | Any ended session excused it. Now only the run's one long fault does. |
| In the simulator, a `flock` refused with no holder | Only two holders at once were looked for. |
| In the simulator, an audit by a client that was evicted | All its calls were excused. |

The last four have not been seen to fail. None of the eleven found a bug in the file system in the short runs that we made.

The judge of directory moves then counted each directory once, and did not ask where it was.

## fsx

Its guard against hangs had gone from 15 to 45 minutes, because its 100,000 operations wait for each other and a busy host is slow.
Now it logs each operation, and the cluster is taken down when none has come for 60 s. With the mount's daemon stopped by hand, the test
failed 60 s later. A guard by progress alone would let it crawl for ever, so the 45 minutes stay too, as 27 ms for each operation.

## The harness leaves the shipped program

`shoal check` became `shoal-check`. The disks and the network in memory could have moved to a crate under `testing/`, but the unit tests of `rpc` and
`object` would then meet two copies of their own crate. They went behind the feature `fakes`. That alone did nothing: Cargo gives a crate
every feature that any package of the build asks for, and a plain `cargo build --release` built the simulator too. Hence `default-members`.

## Again, for release 0.3

Somebody who did not write these changes checked each one.

- **On real processes a reader could pass over any writer while a metadata server was silent.** That hid [a bug](bugs/reader-passes-a-live-writer.md). Now only a fault of that writer's own excuses it.
- **The test of a lost table accepted a group that waited for ever.** That hid [one too](bugs/last-table-waits-for-good.md). Now a group may wait only if no disk has the entries. It must say so, and go on once the latest disk is back.
- **The judges excused torn, short and unjudged reads from the page cache.** Those excuses are gone.
- **The judge of directory moves let `ESTALE` pass.** It no longer does, and it asks where each directory is.
- **`overlapping-writes` often missed `forget-a-writer`.** That was chance. The bug shows only if the forgotten writer has unflushed bytes when its shard changes leader, and another
  reads them before it commits. In those files writers were recalled, or closed, within moments. Now some files get one cell from each client, lie quiet for 8 s, and are then read.
  With the bug planted, the old load broke 1 file in four faults and none in one. The new load broke 7 in four faults, and 3 and 5 in one.
- **`plant` took any failure for a catch.** It now wants a seed, a broken promise or a test to be named, and the same check to pass without the bug. `make test` checks that each patch still applies.
- **Three tests took the best of many trials,** as each trial has to fit into a lease. One that fails is now repeated only if the nodes have waited 100 ms for a CPU, in sum.
  So they are strict on a quiet machine, and no stricter than before on a busy one.
