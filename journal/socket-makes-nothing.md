# The preload socket makes no file

**In force** since release 0.6.

**The problem.** The daemon made a preloaded program's file, and the program then fetched it through the kernel. Four known bugs came from that gap, and seven earlier ones had each got a special case.
The socket [passed Landlock](bugs/preload-socket-passes-sandbox.md), a file [appeared after its program's end](bugs/killed-program-creates-later.md), a create [failed and left its file](bugs/preloaded-create-fails-after-effect.md), and `/proc` [showed a private name](bugs/preloaded-private-name.md).

## Creates

| option | result |
|---|---|
| Order the create on the socket, and wait in a `getxattr` | Keeps a killed program, but not the file's own name. Two round trips for 21 creates, by a study on a small FUSE server. |
| A real create that the daemon answers with `EINPROGRESS`, and completes within the lookup of a second open | Cures all four. Six to nine round trips for 21 creates where plain ones take 22, by the same study. Not built: it is a second way to create, which serves only preloaded programs. |
| **Leave every create to the kernel** | Cures all four, and deletes the private name, the look at the umask and the reserve of descriptors. A node's creates in one directory [go one at a time](bugs/creates-go-one-at-a-time.md): the shards hold 1 of 20, where they held 20. |

## What else the socket did

We read each request for a change, or a way past a sandbox.

| request | finding |
|---|---|
| An open of an existing file | The daemon opened the file, also for writing, before the kernel had checked anything. Now it makes only the lookup that the kernel makes before its checks, so the table of files that waited for their threads has gone. |
| `stat` | Landlock has no rule for it, but SELinux has. The daemon now declines a confined domain. No test covers that, as the test machines have no policy. |
| A mirror | It takes a ticket, which only an `ioctl` on a readable descriptor gives. Unchanged. |
| A purge's watch and rehearsal | They change nothing that is stored. Unchanged. |
| Removals | Only for `CAP_SYS_ADMIN`. |

The version of the protocol stays 7. A new version would also send the library of release 0.5 to the kernel, but it would end `shoal purge` on every mount of the other release.

## A purge through the kernel

A plain `unlink` would lose the shard's judgement at the moment of removal. So the purge must pass its terms along, and they must never get lost.

- **Terms sent over the socket** end with the connection, and the unlink would then take a file that is in use. A sandboxed caller also has no socket.
- **A name that encodes the terms** is a private name again, and a security module would judge the wrong path.
- **An `ioctl` on the open directory** was chosen. The terms last as long as that descriptor, and a dead daemon fails both calls. A purge now also works under `no_new_privs`.

The kernel removes one name at a time in each directory, and a shard's watch lasts six minutes. So such a purge watches 32,768 files at once and not four million, which bounds it to about 700 files a second. That figure is computed, and not measured.
