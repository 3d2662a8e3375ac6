# Near a quota, long writes were taken beyond the limit and dropped at their close

Rank 3. Breaks P56. Fixed.

**How it showed.** Under a limit of 8 MiB, one process wrote 7 MiB to each of three open files. Every `write` returned in full, and two `close`s gave `EDQUOT` and left their files empty.
Before [long writes were kept whole near a quota](large-write-in-part.md), the second `write` was cut short and the third refused.

**Cause.** Such a write had its shard get the room, and then stayed unflushed. Nothing sets that room aside, so the next file's write was promised the same.

**Fix.** A write that has had to ask for room is committed, whole, before it returns. Writers that race for the last of a quota can still hear of it only at `close`, as [the guide](../../docs/use/quotas.md) says.

**Test.** `a_long_write_near_a_quota_keeps_its_room_from_the_next_file`.

**Cost.** One commit for each such call. Before that fix it was one for each part.
