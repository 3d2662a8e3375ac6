# Reads of what was written under a map that no server has may wait for the managers

Rank 3. Bears on P7 and P65. Not reached. From the list of known bugs.

**The suspicion.** The managers are away, and every server that had their last map dies. A writer that has that map puts fragments where no earlier map says, so other clients cannot find them.

**Tried in vain.** In the simulator, the managers drained 12 of 26 object servers and told only one metadata server, which told one writer. The managers and that server then died. The writer's map had other owners than the reader's, yet the reader read every file: small ones, one of 8 MiB, and one with a stripe count.

That clears nothing. Where it was looked at, some fragments lay on servers that were to be drained, for a reason that was not found. So those objects may not have had more moved positions than parity.

**Test.** `a_file_is_read_without_the_managers_though_no_server_has_its_writers_map` is expected to fail. It shows the bug with a new pool that only the writer's map has: the read gives `EIO`, and succeeds once the managers are back.
