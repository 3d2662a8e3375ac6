# A backup needed the metadata servers that had been removed since

Rank 4. Breaks P153. Fixed while each shard has one of its servers left.

**How it showed.** An independent tester of the operator's tools (a model) replaced two of three metadata servers after a backup. Every `shoal restore` succeeded, and no shard got a leader until the removed servers were restored too.

**Cause.** A restore loads a shard only on the members that the backup names. One of three is no majority, and a vouch changed no membership.

**Fix.** `shoal status` names the removed servers, and the operator vouches for them. A replica that is still the restored snapshot then drops them from its group, if the others would be no majority. It leads, and the managers move the shard onto the present servers.

**Not chosen.** A server that the backup does not know could load every shard, in case one needs it. But in a large cluster that is many times what its disk holds.

**Test.** `a_backup_is_restored_on_metadata_servers_that_have_replaced_its_own`, and `restored_servers_that_start_after_their_vouch_form_no_second_group`.

**Cost.** Such a shard has one replica until the moves end. The backup is still there meanwhile.

**Left.** If all servers of a shard were replaced, no restore loads that shard, and one of them must be set up again. `a_backup_is_restored_though_all_its_metadata_servers_have_been_replaced` is an expected failure.
