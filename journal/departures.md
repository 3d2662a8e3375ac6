# Which departures in names are forced

**In force in part.** [The semantics](../docs/use/semantics.md#names) have today's list, so the counts here are old. A change to a removed directory is [now refused](bugs/removed-directory-changes-on-one-node.md).

The [semantics](../docs/use/semantics.md#names) list ten, where release 0.2 listed fourteen. Some of its rows have gone. The new ones are what is left of wider bugs, which it had and did not list.

Of the last four to go, one was cured ([`readdir` with `squash_root`](bugs/squashed-root-ends-a-listing.md)). Another was cured for [read-only mounts](bugs/exclusive-create-says-read-only.md), and its rest has moved to the plain description:
POSIX does not say which of two errors a call gives. A directory's size, and what `statfs` counts, have only moved there, as POSIX leaves both open. Shoal does as before in both.

## No FUSE file system can do better

| Departure | Evidence |
|---|---|
| `getcwd` on a node that does not answer | [moved-directory-parent](bugs/moved-directory-parent.md). That of [a working directory which `/proc` hides](bugs/getcwd-hidden-from-proc.md) is not forced. |
| A moved directory that the daemon cannot reach | `follow_dotdot` takes the parent from the kernel's tree, and only a lookup in the new parent moves a directory there (`d_splice_alias`). No notification does. The check before a step does not say which step it is. |
| A held file before Linux 6.18, without root | [unlinked-fifo](bugs/unlinked-fifo.md) |
| `link` of a source that changes its kind | [link-misses-a-replaced-source](bugs/link-misses-a-replaced-source.md) |
| FIFOs and sockets are one node's | `fuse_init_inode` hands them to `init_special_inode`, so no open, read or write of them makes a request. |

## Choices

These have no such evidence.

| Departure | What a cure would take |
|---|---|
| Changes to a removed directory are one node's | Shards would take changes to its remains, and keep those while any mount holds it ([removed-directory-forgets](bugs/removed-directory-forgets.md)). |
| A new owner's `fchmod` | A watch from each `open` on ([stale-owner-and-acl](bugs/stale-owner-and-acl.md)). Only its case of a silent node is forced. |
| A listing's limit of memory | Snapshots that outlast a failover. |
| No move below 4,096 levels | A check for cycles that does not log each ancestor. |
| Labels, `O_TMPFILE`, `ioctl`, whiteouts | They are not built. That `inotify` and `ETXTBSY` know one node only is forced, as the kernel tells the daemon of no watch, and decides the second alone. |
