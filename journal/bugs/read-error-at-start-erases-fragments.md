# Read errors at a start erased good fragments

Rank 1. Breaks P13, P66. Fixed. Found by an independent tester of the object servers and pools (a model).

**How it showed.** Reads of the log files gave `EIO` for some seconds while three of six object servers started. No byte was bad, yet 25 of 40 saved files gave `EIO` for good.

**Cause.** A start took every page that it could not read for the debris of a torn write, and punched it out.

**Fix.** The search of a log file changes nothing. A file with unread pages is neither sealed nor deleted. The server tries those pages again, and starts over when one can be read. Meanwhile it answers "unsure" in place of "missing", so a repair writes nothing off. A read error of a running server is "unsure" too.

**Test.** `read_errors_at_a_start_erase_nothing_and_the_store_is_opened_again_when_they_pass`, `a_read_error_is_no_verdict_on_a_fragment_and_lets_no_remnant_replace_it`, and the simulator's `servers_with_read_errors_give_fsck_no_answer_and_lose_nothing`.

**Cost.** A log file with a page that stays unreadable is never deleted, though its known fragments are still freed. Debris without a label stays until its log file goes. A read of an object that is lost to bad sectors waits its 65 s before it fails, and a repair needs `--without` for those servers.
