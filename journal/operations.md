# Installing and watching

**Problem.** An administrator who knows Lustre should have Shoal on real machines in an hour, and
find the culprit at night, without this part outgrowing the file system.

**`shoal init` writes files, and logs in nowhere.** Sites have their own ways to copy files. A
server needs no command to format it or to add it: its first heartbeat does that. Ids come from a
register beside the keys, and not from places in the cluster file, so that striking out one host
does not renumber the rest.

**Users' commands go through the mount.** The client's key lets its holder act as any user, so only
root may read it. `df`, `getdirstripe` and `setdirstripe` therefore use attributes that the mount
makes up, and run with the caller's own rights. `find` has to ask the servers directly, so it is for
root. That is a gap: with Lustre, `lfs find` is for everyone.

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

It was then followed on nine separate virtual machines, with the package of 7e1b2b4: seven servers
and two clients, `mount -t shoal`, and a checkpoint from both clients. A machine with a manager and a
metadata server was destroyed. The checkpoint ran again without an error, and `status` named both. A
new machine under the same name made the cluster healthy, the files had the same sums, and `fsck` was
clean. The machines had run benchmarks before, but had never had the package.

No host had systemd or ssh. Files were copied another way and servers started by the guide's other
method, so the units have only been read by `systemd-analyze verify`, and never started.
A real Prometheus has run the dashboard's queries, but no Grafana has drawn it.
