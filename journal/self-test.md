# The mount tests itself, and refuses to work blind

**In force,** but for its paragraph on containers: [programs outside are now refused](callers-in-doubt.md). That page also tells of the later trials.

**The problem.** The daemon learns from `/proc` what FUSE's requests leave out. Release 0.3 went on without that where it lacked a capability, and seven known bugs came of it, wholly or in part.
It also goes by the names of kernel functions, which a compiler may inline. Nothing would have told of that but a wrong `..`.

| option | verdict |
|---|---|
| A second way for each missing capability | None is known for a daemon that cannot read stacks, and each other would be a path that no site runs. |
| Check the capabilities | Root in a user namespace has them all, and reads no stack. Nor do they tell of the kernel. |
| Try the calls on the real mount | It needs the servers, which `bg` must not wait for, and programs could use the mount meanwhile. |
| **Check the capabilities, then try the calls on a small private mount** | Chosen. The refusal names what is lacking, before anything is mounted. |

The test reads another user's registers, opens an inode by its number, and lengthens a file by a notification. It sees that the stacks show a walk, `stat`, `access`, `chdir`, `rename`, `unlink` and `chown`.
It passes on Linux 6.1 and 7.3. No kernel at hand fails it, so only the refusals for rights and for `/proc` have been seen.

**A read-only mount is not refused.** If the test fails, `ro` implies `kernel_cache=0.001`. Such a mount already promises less, and no remount makes it writable.

**Containers.** The study of the known bugs wanted the host's namespace of process ids. That would shut out every container, so the daemon asks only that `/proc` be of its own namespace.
If the mount is passed out of the container, the kernel does not say which outside thread asks. We thought of refusing those threads, but that would break a use that works. They are served, and
[their `getcwd`](bugs/getcwd-hidden-from-proc.md) is now right. Two small bugs stay for them: [hard-link-mappings](bugs/hard-link-mappings.md) and [empty-chown-is-not-refused](bugs/empty-chown-is-not-refused.md).

**Cost.** Users lose their own writable mounts. A start takes two more short processes and a private mount; [sync.md](sync.md#cost) has the time of 300 starts with them.

**An independent check.** All of 416 starts passed at a load of about 150 on 32 cores. But [a shell that had to be read from the disk](bugs/self-test-meets-a-page-fault.md) made the test fail.
So did a `/dev` without `loop-control`, and the daemon now makes that node for itself.
