# At a quota's limit, a file that is held and not open can go early

Rank 3. Breaks P23. Open.

**How it showed.** One mount holds a file by `O_PATH`, another unlinks it, and a write needs its room. The write succeeds, and the held file can no longer be opened.

**Cause.** A mount finds such a file only by [its sweep](unlinked-fifo.md), up to 21 s later. A [census](quota-dodged-by-unlinking.md) that comes before that reaps it. Release 0.2 lost it too, after 45 s and under no quota.

**Fix.** None yet. A census would have to ask every mount that has looked the file up, and name the files, so that each can have its kernel prune those before it answers.

**Test.** The last step of `an_o_path_descriptor_keeps_no_bytes_past_a_quota` is expected to fail.

**Cost.** None.
