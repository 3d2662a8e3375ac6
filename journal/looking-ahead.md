# Looking ahead through files, and hot directories

**In force.**

## The problem

An analysis program opens one small file after another, and each cold one costs a round trip, three times MooseFS's whole call. Most such programs go through numbered names, a listing or a sorted glob.

Each step of a path also read its caller's kernel stack, which is spared if the directory's attributes are cached. [The fetch for a hot directory](crossings.md) asked as a walk does, and a shard grants a walk no lock on those. So it had never cached anything. It now asks as a `stat` does.

## Choices

| question | chosen | not chosen, and why |
|---|---|---|
| What is a pattern? | Three equal steps of one thread, by number or by place in a listing | The node's steps. Its threads interleave, and a pool's workers each have a stride of their own. |
| Which number of a name counts? | The one in which it differs from the last name | The last digits before the suffix, as in the study. That misses the year in `tas_1990_r1.nc`. |
| Whose listing? | The user's, taken from the snapshot as it is made | The thread's, which misses `ls \| xargs cat`. Or the names that the kernel has taken so far, which misses a program that reads while it lists. |
| What is sent? | The usual lookups, 16 at a time, from one task, so that they leave together | A new message for many names. A split directory's names go to different shards anyway. |
| What bounds waste? | An allowance for each user, which hits refill | A bound on guesses in flight. That leaves a program free to double the servers' load for good, as with files whose access time is old: a shard lends no open of those ahead. |
| A guess beyond the last file | Its lock is given back at once | Keeping it. A writer that adds the next file would have to recall it. |

## Gains

Medians of five to seven turns in µs for a file four names deep, with the slowest turn in brackets. The method and the noise are [those of the lone caller](lone-callers.md#each-change-by-itself), and the machine was busy.

| | unbound: without | with | bound: without | with |
|---|---|---|---|---|
| Hot directories: a warm `stat` | 191 (214) | 162 (192) | 192 (254) | 174 (282) |
| A warm open, read and close | 286 (354) | 248 (283) | 289 (372) | 277 (344) |
| Looking ahead: a cold `stat` of numbered names | 736 (865) | 240 (295) | 685 (800) | 185 (228) |
| A cold open, read and close of those | 914 (1,076) | 342 (407) | 741 (854) | 314 (363) |

**Files that are picked at random cost the servers no more.** `shoal bench checkpoint --like mount --analysis` ran 420 ranks beside 2,000 analysis operations a second over 5,000 files.

| requests | without both changes | with |
|---|---|---|
| For each analysis operation, before the first and the second checkpoint | 0.669, 0.392 | 0.664, 0.388 |
| For each rank | 2.41 | 2.37 |
| All that the servers got, in two runs | 32,063, 31,901 | 31,484, 31,795 |

## Not done

- A file of over 8 KiB gets its open ahead, but not its bytes.
- A file whose access time is old gains nothing for its open.
- A step through a split directory still reads a stack.
- **The kernel still keeps no names.** The study's trial of that halved a deep `stat`, but gave an old answer through an overlay, and would to `nfsd`. We know no cure for those that is not a new guess.
