# A manager's disk from release 0.2 joined a file system that was formed without it

Rank 2. Breaks P13, P69. Fixed.

**How it showed.** In the simulator, all managers started on bare mount points, and then got their own disks one at a time. Those had no mark of a formation, as at the first start after an upgrade. Afterwards no client got a session.

**Cause.** Release 0.2 keeps a manager's formation only in its table, and the handshake looked only at the mark.

**Fix.** A manager reads it from its table before it listens.

**Test.** `managers_disks_from_the_release_before_join_no_file_system_that_was_formed_without_them`.

**Cost.** None.
