# A file that was overwritten all the time never got its parity

Rank 3. Breaks P61. Fixed.

**How it showed.** One object server got two more, while a program overwrote the first bytes of an 8 MiB file and synced, again and again. In the simulator the cluster was not healthy a minute later.
A real one with five such files of 24 MiB took 161 s.

**Cause.** [An exposed object](old-objects-stay-crowded.md) was written again by a compaction, which is refused if its 32 MiB segment has changed since it was read. A busy one always has. So the servers copied it again and again, and threw each copy away.

**Fix.** A copy that is refused is offered again at the segment's new version, without the bytes that no longer lie where they were read. The real cluster then took 23 s.

**Test.** `a_file_that_is_overwritten_all_the_time_gets_its_parity` in the simulator, and `objects_are_replaced_beside_a_writer_and_undo_none_of_its_changes`.

**Cost.** None. An offer still loses to a commit that comes between its look and itself; after 50 the copy is made again. A share of a pack is small, and is copied again each time.
