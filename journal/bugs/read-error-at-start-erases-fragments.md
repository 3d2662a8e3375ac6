# Read errors at a start erased good fragments

Rank 1. Breaks P13, P66. Fixed. Found by an independent tester of the object servers and pools (a model).

**How it showed.** Reads of the log files gave `EIO` for some seconds while three of six object servers started. No byte was bad, yet 25 of 40 saved files gave `EIO` for good.

**Cause.** A start took every page that it could not read for the debris of a torn write, and punched it out.

**Fix.** The search of a log file changes nothing. A file with unread pages is neither sealed nor deleted. The server tries those pages again, and starts over when one can be read. Meanwhile it answers "unsure" in place of "missing", so a repair writes nothing off. A read error of a running server is "unsure" too.
Wrong or short reads did the same harm as errors, so a file with pages that belong to no record is kept as well, and the next start searches it again.

**Test.** `read_errors_at_a_start_erase_nothing_and_the_store_is_opened_again_when_they_pass`, `a_fragment_whose_label_was_misread_at_one_start_is_found_by_the_next`, `a_read_error_is_no_verdict_on_a_fragment_and_lets_no_remnant_replace_it`, and the simulator's `servers_with_read_errors_give_fsck_no_answer_and_lose_nothing`.

**Cost.** A log file with a page that stays unreadable, or that belongs to no record, is searched at each start and never deleted, though its known fragments are still freed. So a loss of power that tears a label off can leave the rest of that fragment on the disk for good. A read of an object that is lost to bad sectors waits its 65 s before it fails, and a repair needs `--without` for those servers.
