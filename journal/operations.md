# Installing and watching

**In force.**

**Problem.** An administrator who knows Lustre should have Shoal on real machines in an hour, and
find the culprit at night, without this part outgrowing the file system.

**`shoal init` writes files, and logs in nowhere.** Sites have their own ways to copy files. A
server needs no command to format it or to add it: its first heartbeat does that. Ids come from a
register beside the keys, and not from places in the cluster file, so that striking out one host
does not renumber the rest. *Names* do come from places, among a host's disks and among the managers. So
striking the first of two disks gave the second the first's name, and dropped from the register the id
that its disk is stamped with. The register now knows each disk's server, and `init` refuses a file
in which one has slipped.

**Users' commands go through the mount.** The client's key lets its holder act as any user, so only
root may read it. `df`, `getdirstripe` and `setdirstripe` therefore use attributes that the mount
makes up, and run with the caller's own rights. `find` asks the servers directly if it can read
the key, and otherwise walks the mount: slower, but `lfs find` is for everyone, and so is this.

**A disk says whose it is in the name of an empty file.** Each role used to keep its own identity
file, and so an object server took a metadata server's disk for an empty one, and the other way round.
Now all share one stamp (`datadir`). A name needs no room on a full disk, no second copy against
flipped bytes, and no decoder of the right version to say that the version is wrong; `ls` shows it.

**A systemd generator ties each server to its disk.** A server formats whatever empty folder it is
given, so one that started before its disk was mounted would take the mount point for a new disk. The
units cannot know the path, and a drop-in written by `init` would go stale when a config is edited.
The generator reads the configs at every boot and reload.

**A mount does not start without the managers.** `shoal local start` waits for no quorum to start a
server. For a mount it does, since a mount that has never had a session could only hang its first user.

**Metrics have a listener of their own**, one connection at a time. The exporter library's accepts
without limit, on a port that needs no key, in a process that is short of open files by design.

**A metadata request is timed at its relay**, from its arrival to its reply. That includes queues,
lock waits and failovers, which is what a job feels. It is not split by verb, since the relay never
decodes a request; `shoal top` has the shards' own counts.

## Following the guide

`docs/admin/install.md` has been followed six times. Each time there was a checkpoint from two clients, and
a host was lost and replaced with no harm to the files.

| hosts | at | systemd | ssh | |
|---|---|---|---|---|
| 13 namespaces of one machine | | no | no | Found the bug with a spare that [managers.md](managers.md) tells of. After the fix, healthy 64 s after the loss |
| 9 virtual machines | 7e1b2b4 | no | no | They had run benchmarks, but never had the package |
| 14 fresh Debian 12 systems in namespaces | | yes | yes | A debug build. See below |
| 12 fresh virtual machines | 9ef4463 | no | no | The guide's other recipe for starting servers. Healthy 6 s after the replacement |
| 12 more | a7777a5 | yes | no | `shoal init` ran from the unpacked package. Healthy after 5 s |
| 14 fresh Debian 12 systems in namespaces | 505ed55 | yes | yes | The package of `make deb`. See below |

In the two runs that had both, a script cut the commands out of the guide, and ran them as they stood
but for the editor. The first of them:

| step | result |
|---|---|
| install, `init`, start | 19 servers, healthy |
| a checkpoint from two clients | 20,000 files verified |
| restart every server in turn | 33 s |
| drain and forget one host, add another, change the key | healthy after each |
| lose a metadata host and an object host at once, and replace them | `status` named all four servers |
| a writer through the last three steps | 614 files, no error |
| kill every server and a client, and boot them | units up, fstab mounted, same sums, `fsck` clean |
| `dpkg -r` | servers stopped, configs and data kept |

What that run, and one through every command by hand, found:

- **The guide could not be followed.** It never installed the package where `init` runs, left a client
  out of its cluster file, put the barrier on a port that it had not opened, and ran `drain` where the
  servers' key is not.
- **`PrivateTmp` would have lost a disk under `/tmp`** at every restart. `systemd-analyze verify`, the
  only check until then, has nothing against it.
- **A server did not log that its managers were of another version**, if they had first been merely
  unreachable, as in every upgrade: only the first complaint of an outage was logged.
- **Object servers counted as clients**, since they hold sessions, so the loss of one raised the alert
  for evicted clients.
- **`SHOAL_LOG_JSON=1` was refused**, and the last words of a failing server were never JSON.
- **`setstripe` outside Shoal left its file behind.**

The second, on a machine with a load average of 40 to 180. From the rolling restart to the replacement, a
program on one mount wrote and synced 1,959 files. It saw no error, and its longest wait was 2.1 s.

| step | result |
|---|---|
| install, `init`, start, mount, checkpoint | 19 servers; 20,000 files verified |
| a `flock` that three wait for | `status` named the holder and counted them; `evict` let them in |
| restart every server in turn; again to turn on TLS | 36 s; 37 s |
| rotate and revoke the key, leaving one client out | it was evicted, and went on once it had the new key |
| drain and forget a metadata server; add another | 4 s; it took its six replicas |
| lose a host with a manager and a metadata server, and one with two object servers | `status` named all four; a checkpoint verified its files without them |
| replace both | healthy 8 s after the install began |
| kill every server's host and a client, and boot them | healthy after 7 s; fstab mounted |

It found:

- **A mount that had been left out hung its programs for good**: see [connections.md](connections.md).
- **`shoal find -type f` was refused**, as `-t ype`. That is how everyone spells it.
- **`shoal status` told a user without the key that the cluster was not healthy.**
- **The 27 verbs under `bench`, `check`, `local` and `server` had no example** in their help or manual
  pages. They now share their command's, and a test gives every example to the parser.
- **The recipe for moving a manager stopped at its first restart**, to wait for a health that comes only once
  both other managers have restarted. This was tried apart, on five namespaces, with the recipe that needs no systemd.

No Grafana has drawn the dashboard. A test gives every panel's query to a real Prometheus that
watches a cluster, and wants a series with the label that the legend names. It used to want only that the
query be accepted. It does the same with each alert's query, and sees four of the ten alerts rise.
