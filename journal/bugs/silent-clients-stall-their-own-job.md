# Silent clients hold up their own job's closes for 10 s

Rank 3. Breaks P16, P48. Open.

**How it showed.** By reading, and in a test of the relay's credit alone. Eight sessions with full grants fill a window, and a ninth of their job waits until those are written off.
One grant may still go to a session that has been silent for 6.8 s, so by arithmetic the longest wait is 17 s. Four or more jobs that fall silent together can fill the second window too.

**Cause.** A relay hears a session only every 5 s, and cannot tell silence from a slow transfer sooner. Granting past slow transfers is what credit is there to prevent.

**Fix.** None. Holders of credit could be asked to speak every second.

**Test.** `a_window_of_silent_sessions_holds_up_their_own_job_for_about_a_second`, which is expected to fail.

**Cost.** None.
