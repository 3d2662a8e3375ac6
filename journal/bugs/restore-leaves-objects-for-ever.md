# Some objects of the lost future were never collected

Rank 4. Breaks P153. Fixed.

**How it showed.** An independent tester of the restore (a model) added object servers after the backup. After the restore and `shoal resume-collection`, 59 of 100 later objects stayed.

**Cause.** No survey or handover met a fragment whose group or position the restored map lacked. And nobody could be asked about the objects of a shard that the map lacked.

**Fix.** After a restore, an object server has all its groups judged once collection is allowed. An object is dead if the managers' own map lacks its shard.

**Test.** `later_objects_are_collected_though_the_restored_map_lacks_their_groups_and_shards`.

**Cost.** In a file system that has ever been restored, an object server has all its objects judged once in each session.
