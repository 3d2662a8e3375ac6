# A second put of other bytes was acknowledged, and dropped

Rank 1. Breaks P5, P12. Fixed. Found by a model that read the journal for open risks.

**How it showed.** By reading, and then in a test of the store. If the managers [go back unnoticed](managers-forget-sessions.md), a session's number can repeat, and with it an object's id. The file would then hold the earlier object's bytes.

**Cause.** A server answered a put of a fragment that it had, without a look at the bytes.

**Fix.** The server reads its fragment, and refuses the put if a good block's checksum differs. The writer then takes another id. A put of the same bytes mends rot that nobody had noticed.

**Test.** `a_second_put_with_other_bytes_is_refused_and_one_with_the_same_mends`. `a_session_gets_only_what_its_own_capability_for_that_file_allows` expected the false acknowledgement, and now expects the refusal.

**Cost.** A repeated put reads the fragment once.
