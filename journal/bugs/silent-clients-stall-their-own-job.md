# Silent clients held up their own job's closes for 10 s

Rank 3. Breaks P16, P48. Fixed.

**How it showed.** By reading, and in a test of the relay's credit alone. Eight sessions with full grants filled a window, and a ninth of their job waited until those were written off, for up to 17 s.
Four or more jobs that fell silent together held up all others too.

**Cause.** A relay heard a session only every 5 s, and could not tell silence from a slow transfer sooner.

**Fix.** A session that has credit or waits for it sends a heartbeat every 0.5 s. One that the relay has not heard for 1.25 s counts for nothing: its credit is written off, and its line goes past it. It keeps its place.

**Test.** `a_window_of_silent_sessions_holds_up_their_own_job_for_about_a_second`, which used to be expected to fail, and `silent_sessions_of_any_number_of_jobs_hold_up_nobody_and_keep_their_places`.
`the_line_keeps_its_order_through_heartbeats` has real sessions hold their credit for 8 s, and needs the heartbeats.

**Cost.** Two small messages a second, and their answers, from a session whose data has waited or moved for over 0.5 s. A live client that is starved or unheard for 1.25 s has more granted past it.
A mount of the earlier build is taken for silent between its heartbeats, so its data may wait up to 5 s longer in a long line.
