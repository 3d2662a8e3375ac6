# Fitting a site: jobs, networks, kernels and NFS

**In force in part.** What it says of kernels and of Ganesha's cache stands. Several networks, the jobs of PBS, LSF and Flux, and the option `fsid` were [taken out before release 0.5](after-release-0.4.md#what-stayed-and-what-went), and are back in 0.6, where [connections are spread over the networks](several-networks.md).

All times are from a debug build on 32 cores with a load of 250 to 350, so they are rough.

## Jobs

Only `SLURM_JOB_ID` named a job. A list of variables in the configuration was rejected, as the four batch systems' names are fixed. Flux often runs inside another system's job.
The outer job counts, or a user would get a share for each of Flux's inner jobs. The first test failed: Flux's ids begin with `ƒ`, and `shoal top` escaped all that was not ASCII.

## Several networks

| option | verdict |
|---|---|
| A list of addresses for each server in the map, as the studies of release 0.3 proposed | Not built. It touches the map, the heartbeat, the founders, the list of managers and every place that makes a `Target`, and needs level 4. |
| A list with commas in the one address | Not built. Mounts of 0.3 could not dial it, and a node off the fabric would try the fabric first for every connection. |
| One host name with several addresses | That worked already, unless the first address dropped packets. |
| **Each machine lists its networks, as rules on the advertised address** | Chosen. It lives in `rpc/system.rs`, and changes nothing on the wire. A site's names or numbers must follow a rule. |

Connections are not spread over networks by a hash, since a site's second network is usually the slower. The next network is tried after 0.1 s, well within the 1.8 s after which a relay is given up.
With the first network of all 11 servers cut under load, the cluster was healthy and ten kinds of work had each been done again after 12.3 s.

## Kernels

No vendor's kernel was booted. We read two configurations in CIQ's tree of Rocky Linux's kernels (ctrliq/kernel-src-tree): that of 5.14 at 03845562 has no `CONFIG_FUSE_PASSTHROUGH`, and that of 6.12 at 11e6cfbb has it.
The versions in which Linux gained each call are from memory. The guide had said that 5.4 is enough to mount, but the loop device takes `LOOP_CONFIGURE`, which came with 5.8.

## NFS

Ganesha served a mount at the first try. Two things failed.

| found | cure |
|---|---|
| Through a mount with another device number, all three handles that were tried gave `NFS4ERR_STALE`. FUSE reports no `f_fsid`, so Ganesha puts the device number into its handles. | The mount option `fsid` chooses the loop device. The handles then outlasted two remounts. |
| After another mount had replaced a file, Ganesha served the old one, and a listing lacked a new name. | That is Ganesha's cache, which the guide turns off. |

A wrong guess: supplementary groups were expected to fail, since the daemon reads them from `/proc`. But Ganesha's thread takes on the caller's groups, and the daemon reads a privileged thread's groups for every request.
Listing 1,000 names by NFS took 1.9 s, and reading 64 MiB from Python, 512 KiB at a time, 4.5 s.

## Small and large inputs

Three metadata servers. The journals of [backup](backup.md#times) and [undelete](undelete.md#giving-way) have the other features' times. `benchmarks/features.sh` times the checkpoint with the policies on and off.

| ms, the range of three calls | a file of 4 KiB | of 256 MiB |
|---|---|---|
| Linking an `O_TMPFILE` | 3 to 14 | 11 to 13 |
| Opening a handle on another mount | 3 to 19 | 3 to 15 |
| Reading the birth time there | 4 to 7 | 1 to 3 |
| Setting the immutable flag | 10 to 21 | 4 to 5 |
| `KEEP_SIZE` | 0.2 to 0.6 | 0.2 to 0.5 |
| `ZERO_RANGE` of all, and `fsync` | 1 to 9 | 2 to 5 |

| s, one run of each command | a project of 10 files | of 10,000 |
|---|---|---|
| Setting a soft limit | 0.11 | 0.07 |
| Setting a default limit | 0.09 | 0.11 |
| `df` | 0.05 | 0.03 |
| `shoal rm -r`, with the files kept | 1.03 | 1.39 |
| `shoal undelete` | 0.09 | 1.83 |

## Faults

`shoal-check features` uses each feature over and over, beside the usual load, backups and repairs. Its trials judge their own answers, so no mount is killed or evicted in it.
Two runs had 9 and 17 faults, and 1,793 and 2,722 trials. Neither broke a promise.

## An independent check

Somebody who had not written the code read it, and tried it as root and as two users.

| found | cure |
|---|---|
| Silent clients held up the cuts of kept files. With mounts stopped in turn, a write waited 74 and 76 of its 80 s. In a story, 205 files still took room after 64 s. | After 60 s of refusal, all shards drop all kept files. The write then waited 63 to 67 s in three runs. Cuts that wait for no census were rejected, since one silent client would then cost everybody their files. |
| By reading: a writer took a shard's silence of 6 s to mean that it kept nothing, and its patience counted from before the refusal. | It waits for such a shard, and counts from the refusal. |
| On a full metadata disk, a shard without kept files refused a create while other shards kept some there. | It waits while any shard gives way. |
| The test of `fsid` left a loop device behind. | It removes the device. |

These held:

- One user sent over 500 MB of attributes through kept files on metadata disks of 256 MiB. No call was refused or took over about 3 s, and another user's kept file of 100 KiB stayed. That held before the cures too.
- Jobs of all four systems, one with an escape code in its id; bad values of `networks` and `fsid`; a user's `fsid`; a user's undelete of another's file.
- `shoal-check features`, with 9 faults, after the cures.

Left: an empty `SLURM_JOB_ID` hides another system's id, and attributes do not count towards what a user keeps. Not tried: `networks` with TLS or host names, and NFS.
