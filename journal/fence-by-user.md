# A lost lock fences its user

**In force** since release 0.6. It replaces the fence by process of [eviction](eviction.md).

## The problem

A lock guards other files too, so whoever has lost one must change nothing (P45, P46). Release 0.5 searched `/proc` for the lock's holders: by ancestry, by descriptors, by asking each descriptor for its handle, and by mappings.
Each search was the cure of a miss, and nine open bugs were left. Then a review (a model) showed a holder that no search can find. An evicted program ran `mv` as a child with no descriptor of the lock, and [overwrote the next holder's result](bugs/evicted-holders-child-overwrites.md).

## Who is fenced

| option | outcome |
|---|---|
| A better search | Rejected. The child has nothing that ties it to the lock, and its parent may be gone. |
| Every process that is older than the eviction | Rejected by that review. The child is younger. |
| The whole mount | Rejected by that review. One notebook would stop a login node. |
| The user, but for processes older than the lock's opener | Not built. It would spare a test's harness and a login shell, but miss a worker that was sent the descriptor. |
| **The user** | Chosen. Every request names its user, and the kernel tells of a handle's release. |

Root can become any user, so root's lost lock fences everybody, and anybody's fences root. While a fence stands, the daemon also reads each caller's real user, which catches a set-uid child.

The first draft (30bfa009) had three faults, all found by reading:

- It gave the fence of `link` a thread's id for a user's. The fence now takes a `Thread`.
- It waited 250 ms for a release that might be on its way, and let the change pass if one came. So a `close` *during* that wait let an earlier change through. Now such a `close` or unlock fails every change that was waiting.
- It kept the record of an `fcntl` lock that had ended through another descriptor.

A first test of the second fault paused a real daemon, and queued a `write` before a `close`. It failed with the fix too. By reading, the daemon's tasks need not begin in the kernel's order, and a `write` may begin with another request.
So the rule holds for a change that has reached the fence, and the test is in the simulator. A program that closes its lock while its own change is under way has that race on a local disk too.

## After a daemon's end

A dead mount reports no `close`. Its folder in `/sys/class/bdi` lasts for as long as any program uses it, even by a mapping or a working directory, and that is the only sign.

| option | outcome |
|---|---|
| Refuse the next writable mount until then (30bfa009) | Taken out. One idle shell kept a whole node from its file system, and a mount at boot or by a script failed. |
| **Mount, and fence the users who had locks until then** | Chosen. All can read, and other users can write. |
| Keep the dead mount's channel open in another process, to hear its releases | Not built. It needs a second server that outlives every way to kill the first. |

**That sign is not always given.** In a run of the promise checker, root stayed fenced for over two minutes though no process used the old mount. The likely cause is another mount namespace on that machine: a container's private copy keeps a dead mount for as long as the container lives.
So one search has stayed, for that case alone. While a dead mount is in some namespace's table, the fence ends once two searches in a row have found no descriptor and no mapping of it. A failed search finds nothing out.
By reading, that search misses a descriptor that is under way in a socket, or only registered with io_uring, during both looks.

A mount that was replaced while its daemon lives may be evicted unawares, so its users are fenced at once on the next mount. That daemon grants no more locks, or a user could map a file on the new mount first.
A mount that still shows elsewhere, or belongs to another mount namespace, is not replaced. Its users are fenced once its daemon is dead.

## Costs

- On a login node, a user must end the holder before writing again. Where all runs as root, one lost lock stops every change on that mount. Checks that kept a holder alive and then wrote as root had to change.
- After a restart the fence [can outlast its holder](bugs/fence-outlasts-its-holder.md), and a mount that finds such users waits up to 3 s.
- The promise checker runs everything as root, and allows `EIO` for only 2 s after a mount's eviction or restart. One run of 100 s, on a busy machine, had 17 faults of mounts and 121,779 calls. It lost no update and let no evicted holder through, but it blamed about 280 calls for the fence's `EIO`. That was before the search above. The same run with that search blamed 91 of 146,244 calls.
- A refused call takes 250 ms.
- By counting: a user's first lock makes one file in `/run`, where each handle's made one. Each lock takes one `stat` there.
- A descriptor that is passed to another ordinary user fails by itself, and fences that user only if that user has locked through it.

## Tests that changed

Tests whose bystander was the holder's own user, or root, now use another user, and a new test requires that the holder's user and root are fenced. Tests that opened a file `O_RDWR` under a fence now require `EIO` from that open.
Two tests of programs outside the daemon's PID namespace went, as those get no lock. `a_job_is_fenced_that_keeps_opening_and_closing_the_locked_file` tries 10 changes in place of 300: no search can race any more, and each takes 250 ms.
