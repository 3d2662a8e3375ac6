# With no object server, closes failed in turns of 120 s

Rank 2. Breaks P7. Fixed.

**How it showed.** 21 ranks closed on a node that was cut off from the object servers, and 12 still waited after 180 s. A large job that was cut off had not given up after 315 s.

**Cause.** A transfer's time began after its wait for memory, and its waits for credit never counted. Callers that needed a new session also tried in turn, for a minute each.

**Fix.** Time in line counts during an outage: from when an attempt finds too few servers until a transfer succeeds, and from the call at the earliest. A caller waits at most a minute
for others' attempts at a session.

**Test.** `closes_that_stand_in_line_while_no_server_answers_give_up_together`, `calls_that_can_get_no_new_session_give_up_together`; `a_long_line_that_moves_fails_nobody` guards the other side.

**Cost.** Each transfer still makes one attempt when its turn comes, so the last fails somewhat after 120 s. A `write` that waits for memory and the `close` after it are two calls:
a review saw both together take up to 256 s, with 400 ranks and both of two servers paused.
