# The simulator's judge searched for many minutes through histories that were right

Rank 3. Breaks no promise. Fixed.

**How it showed.** At b666ea2, seeds 6500008 and 6500011 did not end within eight minutes on a busy machine. Their calls had long been over.

**Cause.** The narrowed search dropped the one order that fitted, and began again four times as wide. It took no account of the modes that later calls saw, and it favoured placing a write that was still open.

**Fix.** It counts those modes, and no block of an open write. Only a search that has left nothing out can fail a history, as before.

**Test.** Those two seeds, which then passed in 25 and 60 s of CPU. Other changes deal them afresh, and there is no story.

**Cost.** None.
