# Before Linux 6.6 a direct read missed its own process's stores

Rank 2. Breaks P32. Fixed.

**How it showed.** A program stored into a mapping, and did not find those bytes through a descriptor with `O_APPEND` or `O_DIRECT`.

**Cause.** That kernel writes no page back before a direct read.

**Fix.** It now refuses the shared mapping.

**Test.** `a_shared_mapping_is_refused_just_where_it_would_take_writes_through_the_page_cache`, under `make test-kernel`.

**Cost.** As for [cached-write-stores-zeros](cached-write-stores-zeros.md).
