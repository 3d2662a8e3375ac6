# A `link` that kept losing its source never ended

Rank 3. Broke P7. Fixed.

**How it showed.** A reader of the journal (a model) listed it from the cost of [an earlier cure](link-misses-a-replaced-source.md). In the simulator, beside eight ranks that kept replacing the source, a `link` had not ended after 120 s.

**Cause.** On the kernel's second try the daemon links whatever has the source's name, again and again. A lookup, a `stat` and a link take longer than a crowd takes to replace the file.

**Fix.** After 30 s the call gives `ENOENT`, as ext4 does after one lost race. A request that links by name could not lose, but it would be a new kind of transaction over three shards, and was not built.

**Test.** The simulator's `a_link_that_keeps_losing_its_source_comes_to_an_end`, which hung without the fix.

**Cost.** Such a `link` fails though its source's name was never absent.
