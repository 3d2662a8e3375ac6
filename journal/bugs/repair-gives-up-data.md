# A repair gave up data that a stopped server had

Rank 1. Breaks P13. Fixed. The bug was in release 0.4. The fix takes level 5.

**How it showed.** It was found by reading. `fsck --repair` removed files that a stopped object server could have made whole. The server was `gone` and being drained, or was added after a restored backup and no disk had noted it.
A repair that was killed also listed none of the paths that it had removed.

**Cause.** The repair destroyed a file's names and extents once its search had found nothing. No search can cover a disk that nothing knows of.

**Fix.** A repair only [writes missing objects off](../../docs/design/backup.md#written-off-objects). The file keeps its names and extents, so it is whole when the server returns, and any later `fsck` can list it.
A drain is no longer leave to go on; `--without` is. The path of a dangling name is printed before the name is removed. [The other options](../backup.md#a-repair-that-takes-nothing).

**Test.** In the simulator, `a_repair_gives_up_nothing_that_unknown_stopped_servers_have`, `a_repair_takes_no_drain_for_leave_to_do_without_a_server` and `a_repair_that_is_killed_has_told_of_every_path_that_it_has_removed`. The first fails if a write-off makes holes in the file, as the old repair did.
On a local cluster with two of three object servers stopped, vouched for and drained, the old repair removed both files for good. The new one refused, went on with `--without`, and the large file was right to the byte once the servers were back.

**A fault of the cure.** Rotten fragments of written-off objects could be neither handed over nor collected, so a cluster that grew stayed unhealthy. Their holder now [hands over their good blocks](../backup.md#an-independent-check-of-write-offs): `rotten_fragments_of_written_off_objects_hold_up_no_growth`.

**Cost.** No byte more is stored, and no commit reads another row. While a written-off file exists, each `fsck` scans all names once more to find its path.
An object that has returned may lack fragments, and no audit looks for it, until the next repair reinstates it.
