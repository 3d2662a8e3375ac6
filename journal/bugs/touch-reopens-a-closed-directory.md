# A `touch` before the repair opened a closed directory for good

Rank 1. Breaks P141 and P50. Fixed. Found by an independent tester of the operator's tools (a model).

**How it showed.** A vouch took a split directory's home back to before `chmod 700`. The directory was touched before the repair. The repair then listed nothing, and strangers read the files.

**Cause.** Every change of attributes sent the home's owners, mode and ACLs to all stripes. That erased the difference by which the repair finds the lost change.

**Fix.** While a repair is due, the home asks each stripe, and a stripe that differs takes only what the call names.

The first fix let a `chmod` or `setfacl` set the whole mode on every stripe, though `chmod g+s` and `setfacl -m` derive theirs from the home's. Now a stripe goes on refusing what the home allowed before the call, and keeps its sticky bit. A stripe whose differing list is replaced lets in only the owner. So the repair still finds the difference.

The repair also took the immutable flag from the home. It now keeps the flag if any stripe has it. It still takes the home's default list, but closes a directory whose lists differ.

**Test.** These failed without the fixes: `a_change_of_something_else_before_the_repair_does_not_open_a_closed_directory`, `a_chmod_of_one_bit_before_the_repair_does_not_open_a_closed_directory`, `a_new_entry_of_a_list_before_the_repair_does_not_open_a_closed_directory` and `a_repair_leaves_a_directory_immutable_if_its_home_has_lost_that_flag`.

**Cost.** One more round trip for such a change of a split directory, until the repair. A `chmod` that is meant to open such a directory may have to be repeated after the repair, which lists the directory.
