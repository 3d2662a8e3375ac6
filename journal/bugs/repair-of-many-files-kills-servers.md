# A repair of over 1,024 files stopped the metadata servers

Rank 1. Breaks P75 and P155. Fixed.

**How it showed.** An independent tester of backup and repair (a model) found it. The repair of 6,000 damaged files stopped all four metadata servers.

**Cause.** `/lost+found` split, and a rule met maps from before and after. It refused after it had planned a step, which an assertion forbade. The order that makes `/lost+found` panicked too if it came to the wrong stripe of the root.

**Fix.** A plan has done nothing yet, so a refusal now drops its steps, and the assertion is gone. Damaged files [stay in place](repaired-file-zeros.md) anyway. A later pass repeats an adoption that was refused.

**Test.** `an_order_that_is_refused_halfway_does_nothing`, `lost_and_found_takes_so_many_files_that_it_splits`, `the_order_to_make_lost_and_found_is_sent_on_by_the_wrong_stripes`, and the seeded `no_request_ends_a_shard_whatever_the_others_have_lost`.

**Cost.** None.
