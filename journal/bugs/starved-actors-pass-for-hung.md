# The harness took a starved actor for a hung one

A fault of a check. Fixed.

**How it showed.** `shoal-check shared-files --count 1` reported hung actors of release 0.5 on a busy machine, and passed on an idle one. That run's history was not kept.
It passed some 20 runs at a load of 60 to 80, also on one core. With that core shared by 6, 10 and 16 busy loops at `nice -20`, all three runs broke `Available`, and one said "1 actors hung or crashed".

**Cause.** The calls that were looked at were all the save of 50,000 blocks. That is dozens of system calls and a sleep of 10 s, and the judge held their sum to the 60 s that are promised for one call. Such saves succeeded after 75 to 110 s.
The harness also gave an actor 65 s to end, which is the time for one call.

**Fix.** A save records when each write returns, as a dictation does, and the judge holds each span between those to 60 s. An actor has 300 s to end. An action that never ends still breaks `Available`.

**Test.** One more run beside 10 busy loops passed, with a longest stall of 27 s. That the first report had this cause is likely, and not proven.
