# Draining a directory

**In force.** Each stripe unlinks its own names while the caller waits. **A directory is not detached first.**

## The problem

`shoal rm -r` listed every name to one client, and sent it back in batches of 256. A study's unsafe trial let each shard remove its stripe by itself, for a seventh of the cost of unlinks by name.
The plan was to detach the directory in one transaction, and to drain it in the background.

## The design that was not built

1. Every stripe confirms that the caller may remove all of it, and sums what its files count for. It takes no new name meanwhile.
2. One transaction unbinds the directory, recalls the locks on its names, refunds the sums, and enters it in a table of detached directories.
3. After the grace each shard removes its stripe. It spares held and linked files, and keeps what a project keeps.

Step 1 reads every name and every inode, for the sticky bit, the immutable flag, subdirectories and the charges. So the call still takes time in proportion to the files, and only the writes leave it.
The price is a state that nothing else has: files with a link that no name reaches. Quotas, `fstat`, links from elsewhere, undelete, backups, `fsck` and its repair would each have to know it.

## What was built

`Change::Drain` has one stripe list a page of 1,024 names, and unlink the files among them as one ordinary change. All stripes work at once. The steps are those of `unlink`, so every promise holds as it does there, and no table is new.
A stripe stops at a page that its caller may not wholly remove. What is left goes by name, which also tells why something stays.

- `Client::remove_tree` drains each directory of its tree, and `bench checkpoint --remove tree` calls it.
- `shoal rm -r` drains only the top, since a directory further down could be moved out of the tree meanwhile. It needs `CAP_SYS_ADMIN`, as the daemon's other removals do. Anybody else still goes through the kernel, name by name.

## Figures

Four servers on tmpfs had 50,400 files of 4 KiB in one directory. Old and new ran side by side, at load averages of 112 and 140.

| 8eb27889, new | first run | second run |
|---|---|---|
| `shoal rm -r` returns after, s | 2.3, 0.9 | 2.4, 1.2 |
| The shards' threads until then, µs a file | 49, 16 | 53, 23 |
| The same for the reaping | | 44, 9 |

Unlinks by name and their reaping took those threads 292 µs in the second run's old build, so a drained file costs about a ninth. The creators' leases had lapsed, so no lock was recalled.
With live leases each page waits for its slowest holder, seven times in a row for a stripe of the target's checkpoint. That was not measured.
