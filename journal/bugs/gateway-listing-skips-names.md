# A listing that was opened again and resumed skipped and repeated names

Rank 2. Breaks P3, P94. Fixed.

**How it showed.** An independent tester of the connectors (a model) suspected it by reading, and an independent tester of the clients (a model) showed it. An NFS gateway opens a directory anew for each request, and seeks to the cookie of the last name. While other names came and went, the project's test saw 1,495 of 1,500 untouched names, 59 of them twice.

**Cause.** A cookie was a position in the snapshot of one open.

**Fix.** A cookie is 62 bits of the name's hash, and `readdir` gives names in that order (`listing/by_cookie.rs`). So a cookie holds in every snapshot, on every node, and after its name has gone. Names of equal hashes get consecutive cookies, which are exact within one open.
Two other cures were not built. Keeping closed snapshots needs a timer, and a gateway may come back at any time. Refusing a cookie once the directory has changed would fail every `rm -r` through a gateway.

**Test.** `a_listing_that_is_opened_again_and_resumed_shows_each_lasting_name_once`, which failed without the fix.

**Cost.** Each listing is sorted once, and takes its memory twice meanwhile. Small directories no longer come in the order of their names, which was never promised.
