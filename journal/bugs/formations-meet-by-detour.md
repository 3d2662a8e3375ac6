# An empty manager carried Raft's messages between two file systems

Rank 1. Breaks P13, P69. Fixed.

**How it showed.** In the simulator, all managers had run on bare mount points and formed another file system. Then one got its own disk, one an empty one, and the third stayed as it was. With every disk back, no client got a session.

**Cause.** The handshake kept the two formations apart, but the empty manager had links to both, and served as their [detour](raft-takes-no-detour.md).

**Fix.** A message that takes a detour names its sender's formation.

**Test.** `an_empty_manager_carries_no_message_from_one_file_system_to_another`.

**Cost.** 10 bytes in each such message.
