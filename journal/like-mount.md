# The benchmark that a user gets, and a mount's checkpoint

**In force,** but a mount no longer has only one create in flight in a directory, or looks names up ahead for creates: see [creates side by side](creates-side-by-side.md).

**The problem.** The headline was met by library clients. With 240 real mounts among them the slowest create took 2.8 to 3.9 s
(from the customer's measurements of c160246), and nobody knew what 19,200 mounts would do, as no test site can mount that many.

## A model of the kernel, not of the mount

| way | verdict |
|---|---|
| A library client that sends a lookup before each create, under a mutex | Ten lines, and wrong the day the daemon changes. It would have missed the checks of permissions, the look-ahead, and the change below. Not built |
| Replay a trace of a real mount | A mount's requests depend on the answers, on splits and on leases. Not built |
| **The daemon's own `Volume`, called as the kernel would call it** | Built (143eda9): `fuse/src/model.rs` |

The model knows three things: which requests a system call makes, each directory's lock, and which names the kernel has, as those
are asked about without that lock. What the daemon reads in `/proc` goes through a trait, `Threads`, which the model answers from its own calls.

A test runs ten short scenes, with all twelve operations of a workload, on a real mount and on the model, and requires equal counts
for each verb at the servers. Counts depend on leases, so each scene begins with all of them lapsed, and one that took over half a lease is run
again. Another test holds the model to one create in flight in a directory. Its first form watched the servers' counters, and passed with the lock taken out; it now polls 20 creates while no answer can come. **Not held to a real mount:** the counts of calls that overlap, and time.

## What it showed

1,000 clients of 21 ranks, empty files, 8 metadata servers, a debug build on a machine at a load average of 70 to 100. Trust the counts only.

| | lookups | creates | messages a rank | most files open in a server |
|---|---|---|---|---|
| library clients | 1,000 | 22,800 to 24,800 | 1.1 to 1.2 | |
| like mounts, 143eda9 | 31,000 to 43,300 | 21,200 to 21,400 | 2.7 to 3.8 | 792 |
| without the lookup, abda004 | 1,000 | 21,500 to 21,900 | 1.1 to 1.2 | 1,141 |
| and without dialling, 5d459ee (2,000 clients) | 2,000 | 42,500 to 43,900 | 1.2 to 1.5 | 395 |

- **A name was looked up one and a half to two times.** Looking ahead asks the directory's home just before it splits, and then again.
- **Clients dialled every leader in mid-checkpoint.** A server relays for 125 of the 1,000 clients, and had a socket from nearly all. A session
  earns direct connections by 16 round trips in series, and the comment said that a checkpoint "is only a few". A mount's is 24. At full scale that is a handshake
  for each of its last creates, and more sockets than a server may have. 5d459ee counted only round trips of under 20 ms. **It was taken back:** it also kept shallow, slow traffic on the relay for good, which a routing test forbids,
  and a reader in `writers::` then took 4.02 s to get past a dead server, where 4 s are allowed. Asking for 32 round trips failed that story too. We first blamed the writer's
  check of its relay, and doubling that changed nothing. The 4 s had [another cause](full-scale-again.md#two-late-bugs). A mount whose checkpoint is quick still dials. The figures on this page are with 5d459ee.

## The lookup before a create

| way | verdict |
|---|---|
| A lock that says "no other names here", so that a miss is answered from the cache | 19,200 clients add names to that directory, and each would recall it. Not built |
| Create at the lookup, as Lustre's intent does | The kernel may yet refuse (a read-only bind mount, a security module), and the file would exist. Not built |
| Answer "absent" unasked before any `O_CREAT` | If the kernel will not let the caller create, it takes that answer as final. An existing file that the caller may open would be refused: a wrong answer. Not built |
| **Answer "absent" unasked before `O_CREAT \| O_EXCL`** | Built (abda004). NFS does the same |

Such a call can only make the name or fail. The kernel shows the answer to nobody else, and the shard decides the create as it always has. So names stay
linearizable, and the create is durable when it returns. FUSE does not tell what a lookup is for. The thread's stack does (`fuse_atomic_open`), and its flags are in a
register. If either cannot be read, the lookup is sent. A name that is cached is answered from the cache, and a caller who may not add names gets a real lookup,
being owed `EEXIST`. So does [one with a read-only mount](bugs/exclusive-create-says-read-only.md). What is left is a security module's refusal, where `EEXIST` applies too.

**This helps only exclusive creates,** as those of the benchmark, `fopen("wx")`, `mkstemp` and Fortran's `status='new'`. `fopen("w")` still pays the lookup, made while it queues.

## Times

One machine of 32 cores with nothing else on it, release builds, 8 metadata servers, 19,200 clients and 403,200 ranks. Three clusters of each build, in turn.
"Before" is eab4a9d. "After" is main soon after 5d459ee, so it also has others' changes to splitting; the counts of lookups show whose gain it is.

| | rounds | slowest create, s | slowest close, s | lookups | messages a rank | generator's CPU, s |
|---|---|---|---|---|---|---|
| empty, like mounts, before | 6 | 8.64 to 10.25 | the same | 1.35 to 1.49 million | 5.3 to 5.9 | 59 to 88 |
| **after** | 6 | **4.17 to 4.53** | the same | 19,200 | 1.8 | 31 to 35 |
| after, but slow round trips still earn connections | 3 | 4.27 to 4.88 | the same | 19,200 | 1.8 | 31 to 35 |
| after, 4 KiB | 3 | 4.00 to 4.76 | 6.61 to 8.68 | 19,200 | 3.3 | 45 to 51 |
| after, empty, library clients | 3 | 1.06 to 1.16 | the same | 19,200 | 1.1 | 9 |

**The target of 4 s is missed, by 4 to 13%. Full scale was not run** until [later](mounts-at-scale.md), when dialling and deregistration were mended too.

- At this size looking ahead was worse than useless: three and a half lookups for each name. Presumably the answers' leases lapsed while their threads queued. Creates without `O_EXCL` still
  go that way, so the first row is the nearest figure that we have for them.
- Not dialling gained nothing that can be told from noise here, where rounds were mostly too slow to earn connections anyway. It is for the checkpoint that is under 2 s.
- The busiest of the 12 workers was running or waiting for a core from barrier to end. The clients take about a quarter of this machine, so the figure is not the servers' alone.
- Two idle real mounts with 128 ranks each took 0.22 to 0.29 s, against 0.24 to 0.30 before. Over loopback a lookup made ahead costs little.
- **Next:** 0.6 of the 1.8 messages are none of the counted verbs. They show once a checkpoint lasts over two seconds, and we take them for the deregistrations of empty files, sent in the middle of it. A client could
  hold those while it is still closing files. But each file that it holds costs a `stat` 1.5 s if that client then hangs, so it was not done unmeasured.

## Not built: creates in parallel on a plain mount

After a create, and after it has let go of the directory, the kernel checks the new file's permissions, and that is a request. One could answer the create at once,
with a made-up inode number, and hold that check until the shard has answered. A node's 21 creates would then be one round trip. But a kernel that skipped the check would have us acknowledge a
create that is not durable, where every other guess of ours fails safe. And each new file would be two inodes to the kernel, with two page caches.

## The replay

Its times ran backwards because each operation read the wall clock and the monotonic one anew, with a gap between. A worker now reads them once, as the quickest of 100 tries.
A history's line was built as a tree of JSON values in the timed phase; its fixed part is now text from before the barrier, and ranks are set up before it too.
That gained less than we had guessed: 54,600 operations of `search-path` took 1.61 to 2.07 s of CPU before and 1.61 to 1.82 after, loading included (debug build, three runs each).
About 15 µs an operation are left in the timed phase, and `perf` shows no one place: page faults, copies and the client library itself. So every result now says how long
the busiest worker was running or waiting for a core.

## A mount elsewhere

A preloaded thread lost its connection at *any* change in its table of mounts, and that call went through the kernel. An automounter, or another job's container, could so
undo the library in a checkpoint. We met it as a test that hung beside other clusters. The daemon now reads the table again, and ends the connection only if a mount of its own file system has changed.
