# `shoal local` used a folder that a stranger had prepared

Rank 1. Breaks P50. Fixed.

**How it showed.** A user made `/tmp/shoal-demo` first, with symlinks in it. Root's `make demo` overwrote the files that they led
to.

**Cause.** The folder was taken as it was.

**Fix.** Every verb refuses a folder if it, or a part of it that we use, is another user's, or is writable by others and has something of theirs in it. So it does if
the way there has another user's directory or symlink in a place such as `/tmp`. What it makes is not writable by others, whatever
the umask. Other directories above it, such as a home, are trusted as the caller's choice.

**Test.** `a_folder_that_a_stranger_could_have_prepared_is_refused`.

**Cost.** Root cannot control a user's cluster. A folder that others may write to is [closed to them](local-refuses-open-folders.md).
