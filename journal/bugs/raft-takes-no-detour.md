# One cut link stalled a shard for as long as it lasted

Rank 2. Breaks P7, P64. Fixed.

**How it showed.** With a member dead, or after both ends of the link had restarted, calls stalled for all 80 s of the cut. Now they stall for under 4 s.

**Cause.** Raft's messages took only the direct link.

**Fix.** While a link is down, or has lately fallen silent, they also go through another manager or metadata server, which passes them on once.

**Test.** `a_quorum_that_has_a_path_only_through_other_servers_goes_on` and `both_ends_of_a_cut_link_may_restart`.

**Cost.** It takes level 3. Each manager and each metadata server keep three more connections each way between them. Messages for a dead member are also sent to a third server, which drops them.
