# Any client could use the room that is kept for emptying packs

Rank 3. Breaks P67. Fixed.

**How it showed.** Found by reading the cure of [deleting-fills-the-disks](deleting-fills-the-disks.md), and in no release. A client that numbered its objects from 2^48 had them taken as a keeper's. It could have filled the last 1%, after which no sparse pack is emptied.

**Cause.** The serial alone said that a put frees more than it takes.

**Fix.** A keeper's serials begin with 30 bits that follow from its session and the servers' key. A session's other puts from 2^48 on are denied.

**Test.** `a_session_gets_only_what_its_own_capability_for_that_file_allows`, in `crates/tools/cli/tests/cluster/objects/access.rs`.

**Cost.** A keeper's serials take two bytes more.
