# Local users

**In force.** But the socket [no longer makes or opens a file](socket-makes-nothing.md), and programs outside the daemon's PID namespace [are refused](callers-in-doubt.md).

**The problem.** One daemon serves every user of a node, and it trusted them. From the customer's measurements of c160246:
a stranger watched a 0700 directory and connected to a 0600 socket; a process whose name was not UTF-8 lost its groups; a
file under a read-only bind mount was unlinked through the preload library's socket; lingering TCP sockets, passed over that
socket, stalled root for 17 s; and 500 directory streams grew the daemon by 1,458 MiB.

Figures below are from a debug build on one machine at a load average of 85. Trust the counts, and only the ratios of times.

## Who checks permissions

A watch, a FIFO, a socket and a step through `..` send the daemon nothing, so only the kernel can refuse them:
`default_permissions`. We had [kept it off](mount.md#decisions) because the kernel then sends a `GETATTR` before each check,
and that of a split directory asks every stripe. A check needs only the owner and the mode. The request is the same to the bit.

| way to tell a check from a `stat` | why not |
|---|---|
| Let the kernel keep attributes for a moment | A `stat` would use them too. One timeout covers both |
| Make the `stat` of a split directory cheap | It would no longer be linearizable |
| The order of a thread's requests | `stat("run")` and `stat("run/x")` are alike up to the `GETATTR` in question |
| `/proc/TID/syscall` (5 to 6 µs) | It settles creates. But analysis jobs call `stat("run/x")`, and to tell that from `stat("run")` one must read the path out of the process, which can block, and then follow symlinks that lie outside the mount |
| **`/proc/TID/stack`** (10 to 19 µs) | Chosen. `fuse_permission` is on it or it is not |

It is a strange thing to lean on, so it fails safe: a stack that cannot be read, or is not understood, means a `stat`. It takes
`CAP_SYS_ADMIN`. A thread shows no stack while it is still on its processor, so we look again; in 20,000 `stat`s and their checks
none was given up or cut short.

Requests at the servers, for one mount in a directory of 8 stripes. `single_user` is the old way:

| | `single_user` | default |
|---|---|---|
| 500 creates | 1,000 | 1,000 |
| 21 creates on a new mount | 44 | 44 |
| 21 creates after the leases have lapsed, two runs | 43, 43 | 44, 43 |
| `stat` at depth 5, µs, median of 5 | 641 | 1,116 |
| a create, µs | 4,835 | 5,766 |

So a check costs a request only when no stripe's lease is alive, and then one. It goes to a stripe chosen by the session, or
20,000 clients would ask the home. We thought of answering the checks of a path's walk from a lapsed lease, since a lookup
follows that we check ourselves. But none follows `.` or `..`. The real price is a second crossing for each step of a path, and
`single_user` is there for nodes that need not pay it.

### What turning it on broke

- **The preload library, silently, for everybody but root.** It is vouched for by setting an attribute on the mount's root, and
  the kernel now wanted the right to write there. Every test of it ran as root, and a refusal only means the slow way. A test
  about something else got `EACCES` where it expected `EPERM`. The attribute moved to `system.`, which the kernel leaves to us.
- **A preloaded create with mode 0400,** foreseen: the kernel fetches the file without `O_CREAT`. That is now left to the kernel.
- **The trail** of a thread's lookups, foreseen: any request ended it, and now a check comes between all of them. A check on
  the way keeps it. One that is all of its call (`access`, `chdir`) must end it, or a later `fstat` would pass for a `stat` by name.

### An access time that never showed

`a_read_moves_the_access_time_only_as_relatime_does` failed, and at first looked like a test that asks too much:
[access times recall nothing](locks.md). It had passed because the file's own lookup was what renewed a lapsed lease, and brought
the new time along. Now the check of its directory renewed the lease first. So a mount with any other traffic had never seen
the time move. A recall would cost each first read a message, and a holder whose lease had lapsed all its locks. Instead the
shard names the lock in the holder's next grant, and nobody waits. A grant names at most 64, and a lost one is not repeated.

## The socket

**Mounts.** The daemon walks paths that the kernel never sees. To serve one name at a time would have lost most of what the
library gains for `stat`, and still passed under a bind mount of a single file. So the daemon reads the thread's `mountinfo`, and
polls it before each request. It is not told through which mount it was reached, so it compares last names only. That also
survives the rename of a parent, which `poll` does not report.

In a user namespace one can keep a directory open, `chroot`, and show a table of one's own making. We found no check of such a table
that a second bind mount did not defeat, so those threads go through the kernel, except with `single_user`.

**Descriptors.** `SO_PASSRIGHTS` refuses them, but only from Linux 6.16. On older kernels whoever receives the message, or closes
the socket that holds it, pays for the last close. So a message is peeked at first, and connections are closed by a thread that
does nothing else. An attacker can stall that thread; the slots then run out, and preloaded programs go through the kernel.
A thread for each user would have spared them that, but whoever turns a user's surplus connection away must still close it.

Under Linux 6.1 in an emulator, 8 sockets that each linger for 15 s were passed, and root's longest call took 3.1 s. We have no run
without them to tell how much of that is the emulator's.

## Listings

A stream held two rounds of decoded names with their attributes, which the mount never looked at, and a window of copies. It now
holds only encoded pages, and reads them by position. That alone is no bound.

| bound | why not |
|---|---|
| Drop old snapshots | A listing would no longer be one |
| Make a user's streams wait for room | The kernel holds the directory's lock during `readdir`, so one user could stall all creates in it |
| Spill to a file | It moves the problem to a disk that compute nodes may not have |
| Refuse beyond a limit | 128 ranks that list one checkpoint of 400,000 names would be refused |
| **Refuse, and keep equal pages once** | Chosen. Those ranks need about as much as one |

The 500 streams on a changing directory of 20,000 names now grow the daemon by 40 MiB, and none is refused.

## Left open

- The kernel drops an answer that another has overtaken, and checks by that other one. It may be from just before a `chmod`.
- The socket cannot see Landlock. We could refuse every process with `no_new_privs`, but that is nearly every container.
- The cache, unwritten data and the daemon's time are bounded for the mount, and not shared out among users.
- `fs.protected_symlinks`, `_regular` and `_fifos` are now the kernel's to apply. They are settings of the whole machine, so no test turns them on.
