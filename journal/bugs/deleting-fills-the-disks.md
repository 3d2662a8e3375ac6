# Deleting small files filled the object servers' disks

Rank 1. Breaks P67, P68. Fixed.

**How it showed.** Three in five files of 9 KiB were deleted. The disks went from 64% to 98% full, and the next checkpoint got `ENOSPC`. On disks that were full already, deleting freed nothing.

**Cause.** A pack's keeper compared bytes of files, and then wrote each survivor by itself, as three padded copies. It emptied all sparse packs at once, though each stays for 45 s more. And a full disk refused those writes as any other.

**Fix.** The survivors go into one new pack, and only if that takes fewer pages than the old. A keeper has at most a quarter of its free space under way. Its puts may use 1% of a disk that is full for others; they are known by their serials, from 2^48 on.
The same deletion now goes from 65% by way of 72% to 51% in 150 s, and is still falling.

**Test.** `the_small_files_that_are_left_in_a_pack_take_less_room_than_it_did_even_on_full_disks`, in `crates/tools/cli/tests/cluster/objects/packs.rs`. The old pack and all that its keeper wrote must come to take less than two thirds of what the pack did.
The simulator's audit used to ask that every pack be half in use. It now lets one stay whose files are too few for a code, and would take no less room as copies.

**Cost.** For 45 s the disks are fuller than before the deletion, by up to a quarter of what was free: readers may still need the old pack. Nearly full disks empty their packs in rounds of about 50 s. A server may hold 1% more than `capacity_bytes`.
