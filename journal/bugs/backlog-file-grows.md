# The file in which writes wait grew for as long as any waited

Rank 3. Breaks P76. Fixed.

**How it showed.** 500 threads wrote 1 MiB again and again. At most 244 MiB waited at once, but after 8 s the file was 1,672 MiB long. It is sparse, so this took no space.
By arithmetic, some hours of such a load reach ext4's limit on a file's length, and writes then give `ENOMEM`.

**Cause.** [The backlog](writers-bloat-the-daemon.md) put each write after the last, and began anew only when it was empty.

**Fix.** Each write takes a slot, which is used again.

**Test.** `a_backlog_that_never_empties_keeps_its_bytes_in_a_file_of_its_own_length`.

**Cost.** None.
