# Managers with damaged logs formed a new file system

Rank 1. Breaks P142, P143. Fixed.

**How it showed.** An independent tester of the operator's tools (a model) spoiled four bytes near the start of each manager's only log file. The managers formed a second file system. `damaged/restore` then kept that one's log as the later, and deleted the real one.

**Cause.** The logs were cut to nothing, and the tables had saved only the group's founding. The managers' group is always placed as new, so it passed for one that had never been used.

**Fix.** A member whose disk has set damage aside never takes its group for unused. If most members have forgotten, it waits for their logs or for a vouch.

**Test.** `a_group_whose_logs_were_all_cut_before_a_table_was_saved_does_not_pass_for_unused`.

**Cost.** Managers whose logs are damaged during their very first start need a vouch.
