# `shoal local down` killed a mount that was still saving

Rank 1. Breaks P13. Fixed.

**How it showed.** A reader of the code (a model) suspected it. In a trial with the object servers down, the command killed the mount after 5 s, said "The data is kept", and the write was gone.

**Cause.** A stopping mount may take 75 s to save its files. The command allowed 5 s, and did not look at how the mount had ended.

**Fix.** The command waits for up to 90 s. It still stops everything, but fails if it had to kill a mount, or if a mount has logged lost writes on its way out.

**Test.** `down_waits_for_a_mount_that_is_still_saving` and `down_stops_everything_but_fails_if_a_mount_could_not_save_a_write`. Both failed without the fix.

**Cost.** With unsaved writes and no servers, the command takes over a minute.
