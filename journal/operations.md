# Installing and watching

**Problem.** An administrator who knows Lustre should have Shoal on real machines in an hour, and
find the culprit at night, without this part outgrowing the file system.

**`shoal init` writes files, and logs in nowhere.** Sites have their own ways to copy files. A
server needs no command to format it or to add it: its first heartbeat does that. Ids come from a
register beside the keys, and not from places in the cluster file, so that striking out one host
does not renumber the rest.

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

`docs/operating.md` was followed on 13 hosts that were namespaces of one machine, each with its own
network, host name, `/etc`, `/usr` and `/var`: the package, `init`, `mount -t shoal` and fstab, a
checkpoint from two clients, the loss of two hosts at once and their return on empty disks, and the
loss of another with a spare under a new name. It found the bug with a spare that `managers.md`
tells of. After the fix the cluster was healthy 64 s after that loss, each checkpoint verified its
20,000 files, and `fsck` was clean.

At 9ef4463 it was followed on twelve fresh virtual machines, with the example's 19 servers. They had
neither systemd nor ssh, so the package and the output of `shoal init` were copied by other means, and the
servers started by the guide's other recipe. A checkpoint from both clients verified 20,000 files, and so
did one after a host with a manager and a metadata server had been destroyed. Six seconds after a new
machine took its name the cluster was healthy; sums matched, and `fsck` found nothing dangling or missing.

At a7777a5 it was followed on twelve more, this time with the systemd units: systemd ran on each machine as the first process
of a namespace. Only `ssh` and `scp` were replaced by other means, and `shoal init` ran from the unpacked package. Both checkpoints
verified 20,000 files. A host with a manager and a metadata server was destroyed, `status` named both, and files were read and
written without it. Its replacement was healthy after 5 s, and again after each of its units was restarted. Sums matched.

Before that it was followed on nine separate virtual machines, with the package of 7e1b2b4: seven servers
and two clients, `mount -t shoal`, and a checkpoint from both clients. A machine with a manager and a
metadata server was destroyed. The checkpoint ran again without an error, and `status` named both. A
new machine under the same name made the cluster healthy, the files had the same sums, and `fsck` was
clean. The machines had run benchmarks before, but had never had the package.

Neither run had systemd or ssh. The third did: 14 fresh Debian 12 systems, each booted by systemd 252
in namespaces of one machine, with a package of the debug build. The commands were cut out of the
guide by a script, and run as they stood, but for `make deb` and the editor.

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

No Grafana has drawn the dashboard. A test gives every panel's query to a real Prometheus that
watches a cluster, and wants a series with the label that the legend names. It used to want only that the
query be accepted.
