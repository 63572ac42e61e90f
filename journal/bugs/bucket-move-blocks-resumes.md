# A restart of all replicas during a bucket move blocked cold resumes

- **Found by** a model that wrote none of the code, with `operations/bucket_move_blocks_resumes`: they got 503 until `fleet store open`.
- **Cause:** the comparison of the log with the archive refused every sealed store. The simulator showed a second cause: no replica then knew the archived index, without which a restarted agent runs no VM.
- **Fix:** a replica with a changed address finishes the comparison if its bucket ends with the log's seal, and every live host, at least one, reports that timeline and no later command. It records that end. The first version also accepted a replica whose address was never recorded, which the test caught on the former bucket.
- **Tests:** `session_resumes_before_the_opening_if_all_replicas_restart_with_the_new_bucket`.
- **Cost:** replicas that all restart with the former bucket still wait for the new address or for `open`. That bucket ends with the seal after the move too, so it cannot show that their disks have lost no opening.
