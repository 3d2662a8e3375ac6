# An undelete brought back zeros

Rank 2. Breaks P158. Fixed.

**How it showed.** An independent tester of backup and repair (a model) found it. The owner of a repaired file undeleted a link of it, and read 10 of 20 MiB as zeros.

**Cause.** The repair made holes of lost bytes once it had removed the file's names. A deleted link was no such name.

**Fix.** A repair [makes no holes](repaired-file-zeros.md), so lost bytes give `EIO` by every name.

**Test.** `lost_bytes_give_an_error_by_every_way_to_a_repaired_file_on_new_and_old_mounts`, and `an_owner_who_undeletes_a_link_after_a_restore_and_a_repair_reads_no_zeros_for_lost_bytes`. The second stands in for the tester's script, which expects a file in `/lost+found`. On release 0.4 its read of lost bytes succeeds.
An independent reader (a model) found it as strict: it requires the undelete to succeed and the read to give `EIO`, where the script takes any failure. The script also holds, with its control, once it asks for a damaged file in place of one in `/lost+found`.

**Cost.** Holes that release 0.4's repair has made stay holes.
