# A metadata server wakes after it was replaced

Rank 4. No bug, as far as its name tells.

**How it showed.** A tester (a model) reported a fault under this name. Its description is lost, so its symptom is unknown.

**Trial.** In one run on real processes, a metadata server was paused for 75 s, replaced and woken. The cluster was healthy, and all files were right.

**Test.** `a_metadata_server_that_wakes_after_it_was_replaced_changes_nothing` pauses the root's leader until `status` shows it gone and holding nothing, and in a second run also forgets it. After its waking every file is there, a repair finds nothing, and the cluster is healthy.
