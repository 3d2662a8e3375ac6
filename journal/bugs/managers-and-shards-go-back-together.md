# Managers and shards that went back together served the past

Rank 1. Breaks P12, P13. Fixed.

**How it showed.** In the simulator, all managers and metadata servers came back on copies of one moment, as when the machines that they share are restored, and the object servers restarted. Saved files were not found.

**Cause.** Each of the two roles was the other's only lasting witness. An object server that had restarted remembered nothing of either, and would have had its later objects judged by those shards.

**Fix.** The managers count a clock in their log, and each object server keeps it on its disk. Managers that are shown a later one stop. They answer no metadata server that has just started until they have heard half the
object servers, or have waited 3 s, and that server elects nobody while they refuse it.

**Test.** `managers_and_shards_that_went_back_together_serve_no_past_and_condemn_no_object`, and the seeds from 6,500,000, which catch `ignore-the-clock`.

**Cost.** It takes level 3, and [a little writing](bare-object-servers-take-objects.md). A metadata server that restarts while the managers are stopped for an operator waits with them.
