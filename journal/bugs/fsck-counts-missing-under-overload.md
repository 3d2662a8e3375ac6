# `fsck` counted objects as missing when their servers did not answer

Rank 4. Breaks P70. Fixed.

**How it showed.** A developer (a model) ran `make test-kernel` with Linux 6.1, at a load of 100 to 220. `shoal-check shared-files` ended with `fsck` counting 151 missing objects, though no read had failed. That run was not traced.
In the simulator, `fsck` was cut off from three of six running servers for 12 s. It called 4 of 10 objects missing, and their files damaged.

**Cause.** One failed request made a server silent for the whole check, and all its fragments counted as not there. The opposite mistake was made too: a fragment counted on a server that no reader would ask, or in a position that the map lacks.

**Fix.** `fsck` asks a server again for 15 s while the managers call it up. An object that depends on a server which is up and stays silent counts in `unreached_objects`. So does one whose fragments are where no reader looks. The check then fails, but lists no file as damaged, and no repair writes such an object off.

**Not chosen.** The fragments of a server that the managers call down still count as missing, as the manual of 0.4 says. No reader gets them either, and a script that looks only at `missing_objects` must not take lost servers for harmless. A repair refuses until they are started or named.

**Test.** `fsck_asks_again_a_running_server_that_has_not_answered`, `fsck_calls_nothing_missing_that_running_servers_may_have`, and `an_object_that_is_stored_where_no_reader_looks_is_neither_sound_nor_missing`. `shoal-check` requires both counts to be zero.

**Cost.** A check waits 15 s longer for a silent server.
