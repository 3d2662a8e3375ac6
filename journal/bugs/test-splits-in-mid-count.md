# A test of split directories failed when its directory split

Rank 3. Breaks no promise. Fixed.

**How it showed.** `checking_permissions_in_a_split_directory_costs_no_request` failed once on a busy machine, with one create, one lookup and one recall too many.

**Cause.** The test's. Its 20 clients and 1,000 names split nothing, so it counted in a whole directory. If its second round was too slow, the third passed 1,024 names, and the split came in the midst of the count.

**Fix.** It splits the directory first. Its counts and limits are unchanged.

**Test.** `checking_permissions_in_a_split_directory_costs_no_request`.

**Cost.** None.
