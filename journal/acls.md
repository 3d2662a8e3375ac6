# Access control lists

**In force.**

**The problem.** The mount refused ACLs, and we had called that safe. It was not. With an ACL, the group bits of a mode are the mask. So `cp -a` of a
0600 file with one named reader set the mode 0660, failed to set the list, and left a copy that its whole group could write.

## Where a list lives

| option | why not |
|---|---|
| As an extended attribute, like `user.` ones | They are a row of their own, on the inode's home only. Each stripe of a directory checks and bequeaths by itself, so each create would read another row or ask the home. Caches would need another lock, and a request to fill it |
| A table of lists, and an id in the inode | It saves some 20 bytes a file, and takes a count of references that all shards share |
| **Beside the mode, in `Access`** | Chosen |

`Access` was already all that a check needs. It goes to every stripe in one transaction, comes with every lookup, and has a lock of its own. So
the servers, the client's cache and the preload library all judge by the one `Access::check`, and no protocol changed. The owner's, the mask's and others' entries
are stored in the mode alone: `chmod` has no code for ACLs. The price is that a list travels with each copy of the attributes, hence the limit of 128 names.

The umask had been applied by the kernel and the preload library. Only a shard knows whether there is a default list, so the umask now goes with the create.

## The kernel

It checks too, for [the calls that never reach us](local-users.md#who-checks-permissions), and must not refuse a named user by the mode alone. With `FUSE_POSIX_ACL` it
asks for the list after the attributes, in every check by someone other than the owner, and forgets it each time. We looked for a way round that crossing:

| way | why not |
|---|---|
| Answer a check with a mode made for its caller | The kernel has one inode for all threads, and another's `stat` would overwrite it in mid-check |
| Where group and others have the same rights, show no group bits and a group that nobody is in. The kernel then skips the list | Right for every caller, but the kernel reads mode and group without a lock. Beside a `stat` it could pair the false mode with the true group, and refuse |
| A mount option | A mount without it would refuse what the servers allow |

So we pay. The flag also turns on the kernel's checks, so a `single_user` mount leaves it off, and passes lists as plain attributes.

Medians of 7 runs in turn, with their ranges, of an optimized test build at a load average of 150. The path has three directories, two of them root's. No file has an ACL.

| CPU, µs | before | with ACLs |
|---|---|---|
| metadata servers, for a create of a checkpoint of 40,000 | 145 (128 to 173) | 154 (127 to 173) |
| the daemon, for a create and close | 898 (868 to 989) | 932 (836 to 1,093) |
| the daemon, for a cached `stat` | 150 (136 to 183) | 169 (149 to 193) |

The first two are within the noise. The third is the two crossings. Counted in instructions, a shard's own work for a create [rose by 4%](quotas.md#cost).

## How we know that it is right

The test draws 600 commands of five users, runs each on the local disk and on one of two mounts, and compares all that they print. It found
a bug that was older than ACLs: a preloaded `open` for writing of a cached directory gave `EACCES` where the shard and Linux give `EISDIR`. The two now share one function.

We follow Linux where it departs from the draft standard: an empty mask turns the list off, so a named user falls among the others. Otherwise `access` and `open` would disagree.

xfstests' generic tests in the group `acl`, with 193 and 314: 13 passed, none failed, and four skipped themselves. 026 knows no limit for FUSE, 077 and 449 need a disk of a chosen size,
and 389 needs `O_TMPFILE`. The harness had to be told that `fuse.shoal` is FUSE. pjdfstest has cases only for NFSv4 lists.
