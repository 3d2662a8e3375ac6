# `fstat` told of a name's next inode, and `stat` missed a name that was never absent

Rank 2. Breaks P2, P19, P24. Fixed.

**How it showed.** After another mount removed a name, `fstat` gave `ENOENT`, another directory's inode, or an old count of links.
Beside exchanges, `stat` gave `ENOENT`.

**Cause.** The daemon took a request for a part of a call by name whenever the thread's last lookup had found that inode, however
long ago. It then answered for the name's successor, and gave up on the second try.

**Fix.** A request is answered for the inode that it names, and successors are gone. If that inode has no name, and the thread's
system call has a path, the kernel is sent to walk again. The lookups of that second try fetch all attributes, so it needs no
third.

**Test.** `a_descriptor_tells_of_its_own_inode_whatever_has_become_of_the_name_just_looked_up`,
`a_name_that_is_exchanged_for_files_and_directories_is_never_absent_or_without_links`. Only the first failed before the fix: the
second race needs a starved thread. `a_starved_program_never_finds_a_name_absent_that_is_exchanged` has such, and failed in two of
three runs before the fix. They replace a test that required `ESTALE` and `ENOENT` of `fstat`.

**Cost.** One look into `/proc` when an inode is found nameless. A daemon that may not look there shows no links in that race, as
ext4 can.
