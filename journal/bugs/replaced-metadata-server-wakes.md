# A metadata server wakes after it was replaced

Rank 4. Open, and not reproduced.

**How it showed.** A tester (a model) reported a fault under this name. Its description is lost, so its symptom and cause are unknown.

**Trial.** In one run on real processes, a metadata server was paused for 75 s, replaced and woken. The cluster was healthy, and all files were right.

**Fix.** None.
