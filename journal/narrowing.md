# Narrowing groups for a drain

**In force.**

## The problem

A cluster of three object servers got three or six more, and the drain of the first three never ended. Groups widen to all servers but one, up to 12, and no server may have two positions of a group.
Nine servers have groups of eight, which six servers cannot hold. Release 0.3 does the same, and the guide listed it as a limit. So a small site could not replace its servers all at once.

## The options

Only the last was built. The others were judged by reading the code.

| option | verdict |
|---|---|
| Wait some hours before widening | It only moves the trap, and new files take more room meanwhile. |
| Let a server have two positions | One loss would cost an object two fragments. |
| Make new, narrow groups, and close the old ones | It rewrites every object, and a mount of release 0.3 would go on writing to the closed groups. |
| A new field for the width that is wanted | Mounts of 0.3 would need a map of their own. |
| **Move the last owners to the list of former owners** | Readers of both releases ask former owners, and writers of both leave them out. No message changes. |

The rest was there. The servers already rewrote under-protected objects, and an audit already failed while a file had a fragment with no owner.
An audit knows nothing of readers' grace or of the backup, so a position also stays until its holder is empty.

Rewritten objects keep two parity fragments, even on the way to three servers, where that means three copies. One would keep P61 and take half the room, but a drain has never lowered what a file survives.

## What it costs

- Some bytes move twice: into a narrow object that is partly on a draining server, and then to that server's heir.
- A site that starts its drains long before it adds the replacements gets narrower files, where it used to wait.
- A retired position gets no heir. Its holder [rebuilds its own fragments](bugs/narrowing-stops-rebuilds.md), but if that server is lost, the object is whole again only once it has been rewritten.

## What was checked

`the_first_three_servers_can_be_drained_once_others_have_come` drains three of six, nine and seven servers beside a writer, restarts each server meanwhile, and holds the stored fragments against every promised loss every few seconds.

Two runs with real processes drained three of six and of nine servers, beside writers and readers on mounts of both releases, with immutable and kept files. In the second a backup held old objects, and a draining server was killed for good. All 174 and 308 entries compared equal afterwards, with one more server dead.

The second run's status showed a flaw, though it ended. Rewriting waited until no group was catching up, and a lost server's heir that also held a retired position could not catch up before the rewriting.
Narrowing groups no longer wait for that. `a_lost_server_can_be_drained_though_its_heirs_hold_retired_positions` never ends its drain without the cure.

The model in `place/tests.rs` had servers that never rewrote and always reported themselves empty, so two of its tests failed. Its servers now rewrite, and each object keeps its first promise. Its 300 seeds also run at level 3, where nothing narrows.

## An independent check

Two of five servers were stopped and drained, and a repair wrote their objects off. The audit passed over those objects, so the groups dropped the stopped servers' retired positions. After the servers had returned, reads of those objects stalled.
An audit now fails while a written-off object uses a retired position, so such a drain waits until the files are reinstated or deleted. The test is `narrowing_keeps_the_positions_of_written_off_objects_for_their_servers_return`.

Two more faults were found by reading, and cured. A server forgot that it had to rewrite an object once that was written off, though a repair could reinstate it. And the check against release 0.3's padding also refused handovers of objects with a retired position; that cure has no test.

No fault showed in the simulator with full disks, a wiped holder, a resume midway, or the restore of a backup from midway. Nor did one with real processes, when four of a pool's seven servers were drained beside a weaker pool and a mount of release 0.3.
The changed model in `place/tests.rs` still holds each object to its first promise. It rewrites at once, so only the simulator checks the time in between.

Not tried: managers on old disks, and a mount of release 0.3 while the safest pool is full or down.
