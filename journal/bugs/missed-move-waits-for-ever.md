# A shard whose last copy had missed a whole move waited for ever

Rank 3. Breaks P141. Fixed.

**How it showed.** A model [listed it](../fault-runs.md) by reading. A story cuts one member off while both others are replaced, and then empties the two newcomers. The group still waited after a minute of vouches.

**Cause.** By reading: the last copy has the old membership in its table, so it asks for the votes of members that have left, and those refuse. The newcomers are empty, and cannot stand.

**Fix.** If all other members are empty or called lost, the vouch has the last copy apply its whole log and take the present voters, with no entry. It is then elected, and sends its table to the others.

**Test.** `a_group_goes_on_from_a_last_copy_that_has_missed_the_move_of_both_other_members`. It was not staged with whole servers.

**Cost.** None. Only a replica that is rejoining takes a vouch, so a server that was merely cut off must be restarted first.
