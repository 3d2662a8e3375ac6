# Three calls passed over a mapping's stores

Rank 1. Breaks P33, P34. Fixed.

The daemon hears of a store only when the kernel writes its page back. Three answers did not allow for that.

| how it showed | cause | fix |
|---|---|---|
| A lock ended at the `close` of a read-only descriptor, and its next holder on another node read old bytes, in 18 of 19 rounds. No release had this | The kernel writes a file's pages back at every `close`, but not its [twin's](../twins.md). The daemon did so only for writers | Every `close` does |
| `tar --sparse` archived zeros for a new file that had been filled through a mapping. So in release 0.3 | `st_blocks` was 0, and `tar` then reads nothing | A file with a page that can be stored into has at least one block on that node |
| A time set by `utimes` was lost at the `munmap`. So in release 0.3 | The write-back of an earlier store counted as a later write | Stores are written back before the time is set |

ext4 is right in each.

**Test.** `a_lock_that_ends_at_the_close_of_a_reader_passes_its_stores_on`, `a_file_that_has_only_a_store_has_blocks` and `an_earlier_store_does_not_move_a_time_that_has_been_set`.

**Cost.** One `sync_file_range` in the daemon for a reader's `close` or a `utimes`, if the file has pages that can be stored into.
