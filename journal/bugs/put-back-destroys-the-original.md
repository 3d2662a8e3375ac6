# Putting a damaged log back destroyed entries that only it had

Rank 1. Breaks P13 and P66. Fixed. Found by a developer (a model), by reading.

**How it showed.** In tests of one server's disk, `damaged/restore` lost entries in two ways. A log whose end was still misread was cut there. And a group that had gone on in a later term, as after a vouch, overwrote the group that was aside. Either way `damaged/` was then gone.

**Cause.** The present log and table were merged into the originals, in place.

**Fix.** The merge works on copies, which share all finished files with the originals. The originals are deleted only if no end was cut, and no group was replaced by one of another term. Otherwise they stay in `damaged/` under a number, and can be put back again.

**Not chosen.** Refusing a log whose end fails its checksum would refuse for ever one that a crash has torn.

**Test.** `a_log_that_is_put_back_while_it_is_misread_can_be_put_back_again` and `a_log_that_is_put_back_stays_aside_if_its_group_has_gone_on_without_its_entries`.

**Cost.** A restore also needs room for the newest files of each log, about 32 MiB. After a mere election the originals stay too, until every group is whole and their room is wanted.
