# A descriptor of a file that became immutable fails after an eviction

Rank 4. Breaks P44. Not reached. Found by an independent tester of the clients (a model).

**How it showed.** A program had a clean `O_RDWR` descriptor, the file got `chattr +i`, and the mount was evicted. Then `pread` gave `EIO`.

**Cause.** `Query::Reopen` repeats `Intent::Open` with the descriptor's rights, and an immutable file is not opened for writing.

**Cure, untried.** A reopen could pass over the flag. But the capability that it shows may be a stranger's, so that must not let a client write to a file that root has frozen. A reopen for reading alone would leave the descriptor unable to write after `chattr -i`.

**Test.** `a_handle_for_writing_is_reopened_though_its_file_has_become_immutable` is an expected failure.
