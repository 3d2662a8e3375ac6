# `fallocate` with `KEEP_SIZE` left the setuid bits

Rank 4. Breaks P52. Fixed.

**How it showed.** An independent tester of the tools (a model) ran `fallocate -n` on another user's program of mode 6777. The mode stayed. ext4 clears both bits.

**Cause.** The call changed neither bytes nor size, so it made no commit, and only a commit clears the bits.

**Fix.** If the file has such a bit, the call commits a hole far past the file's end, which changes no byte. An empty commit was tried first, in vain: a shard does not count that as a write.

**Test.** `anothers_fallocate_clears_the_setuid_bits_though_it_keeps_the_size`, which failed without the fix.

**Cost.** The call asks for the file's attributes.
