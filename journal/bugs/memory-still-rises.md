# A client remembers every split directory that it has met

Rank 4. Breaks P76. Open. The author of [the soak test](../soak.md) (a model) found it by reading.

**How it shows.** A client keeps some 30 bytes for each split directory, also after the directory's removal. With a new one every minute, that is 16 MB a year.

**Why it stays.** To drop old entries looks harmless, since they are called hints. But a new stripe takes it that a client which knows of the split has stopped trusting the home's locks, and a client finds its own locks by these entries when it changes a name.
An entry may therefore go only together with the locks and the requests that rest on it. That was not tried: a mistake would give stale answers, which are worse than the leak.

**Test.** Expected to fail: `a_cache_remembers_only_so_many_split_directories`.

The same soak test also saw a metadata server grow. [That has a fix](../after-release-0.4.md#what-stayed-and-what-went).
