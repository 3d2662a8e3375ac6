# A disk that was replaced during a narrowing kept the drain from ending

Rank 3, and data is lost after two further losses. Breaks P62, P146. Fixed before any release had it. Found by an independent tester of the operator's tools (a model).

**How it showed.** Two of six object servers were drained, and a third restarted on an empty disk. After 110 s the groups were still narrowing, and 12 objects lacked a fragment. With two more servers stopped, 12 of 200 files could not be read.

**Cause.** The holder of an object's first fragment rewrites the object. If that fragment had lain in a retired position of the emptied disk, nobody rebuilt it, and the other servers still left the work to its holder.

**Fix.** That of [narrowing-stops-rebuilds](narrowing-stops-rebuilds.md): the holder rebuilds the fragment, and so learns of the object.

**Test.** The simulator's `a_narrowing_ends_though_a_disk_was_replaced_in_its_midst`.

**Cost.** A fragment may be rebuilt just before its object is rewritten.
