# A `touch` before the repair opened a closed directory for good

Rank 1. Breaks P141 and P50. Fixed but for `chmod`. Found by an independent tester of the operator's tools (a model).

**How it showed.** A vouch took a split directory's home back to before `chmod 700`. The directory was touched before the repair. The repair then listed nothing, and strangers read the files.

**Cause.** Every change of attributes sent the home's owners, mode and ACLs to all stripes. That erased the difference by which the repair finds the lost change.

**Fix.** While a repair is due, the home asks each stripe, and a stripe that differs takes only what the call names. A `chmod` in that time still sets the whole mode on every stripe, also if a program has derived it from the old one.

**Test.** `a_change_of_something_else_before_the_repair_does_not_open_a_closed_directory` failed without the fix. An expected failure shows the case of `chmod`, for which no cure was tried.

**Cost.** One more round trip for such a change of a split directory, until the repair.
