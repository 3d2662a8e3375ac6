# A node ran a file that it had mapped to store

Rank 4. Breaks P32, P78. Fixed.

**How it showed.** The author of [the twins](../twins.md) (a model) named it as a cost. In the test, `execve` succeeded beside an untouched mapping whose descriptor was closed.

**Cause.** The kernel counts such a mapping as a writer of the twin alone. A shard learns of it only at its first page.

**Fix.** A start gives `ETXTBSY` while a writable handle has its file on the twin. A program that was just linked must start though its release is on the way. So the start waits for the twin's queued requests, and for 250 ms more, as the kernel may hold a release back behind write-backs.

**Test.** `an_untouched_mapping_of_a_closed_descriptor_keeps_its_own_node_from_running_the_file` failed without the fix.

**Cost.** That refusal takes 250 ms. A release that is held back for longer gives [a wrong one](late-release-gives-etxtbsy.md).
