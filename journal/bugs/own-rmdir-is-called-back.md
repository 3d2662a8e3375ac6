# A test forbade a recall that a race allows

Rank 4 (model-labelled). Breaks no promise. Fixed. Found by a full run of the tests.

**How it showed.** `a_client_is_not_called_back_for_its_own_changes` counted one recall. Under load it failed in 4 of 708 runs.

**Cause.** In the two failures that were traced, a shard recalled the client's own locks on the directory. Its `rmdir` goes to the parent's shard, and those locks go back to the directory's shard in another message. If the parent's shard gets there first, they are recalled, which costs a round trip and nothing else.

**Fix.** The `rmdir` is now counted on the simulator's clock, in `a_client_is_not_called_back_for_its_own_removal_of_a_directory`, which also allows no recall. The other changes stay on real processes.

**Cost.** None.
