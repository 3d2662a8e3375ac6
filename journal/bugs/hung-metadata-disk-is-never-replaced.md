# A metadata server whose disk hung kept its replicas

Rank 3. Breaks P7, P62. Fixed.

**How it showed.** An independent tester of the replicas (a model) froze one disk. After 133 s its server still had all six replicas. Another server's restart then stalled 8 of 16 writes, and the vouch was refused.

**Cause.** The server's heartbeats counted as life. And a replica answered a restarted peer only once it had applied all committed entries, which a hung disk prevents.

**Fix.** A log write that has waited 30 s on a disk with room is a disk fault, so the server counts as down and is replaced. A stalled replica holds its answer back only for an entry that may change the membership.

**Test.** `a_server_whose_disk_hangs_is_replaced_unless_all_hang`, and `a_member_whose_disk_hangs_holds_up_no_restart_of_another`.

**Cost.** None measured. The script's server was replaced after 93 s.
