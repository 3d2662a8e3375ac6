# Root without its capabilities could undelete everything

Rank 4. Breaks P116. Fixed. Found by a reviewer of the scans (a model), by reading.

**Cause.** The walk runs with all of root's rights, but the mount asked user 0 only for `CAP_SYS_ADMIN`.

**Fix.** The mount also asks for `CAP_DAC_OVERRIDE` and `CAP_FOWNER`.

**Test.** `a_set_id_program_comes_back_only_for_one_who_could_set_its_bits`.

**Cost.** Such a root cannot restore its own files either.
