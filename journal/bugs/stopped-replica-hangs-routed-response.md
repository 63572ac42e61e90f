# A router does not end a response whose replica falls silent

**Found by:** A model that wrote none of the code, on real processes.

**Symptom:** A guest read through a router hung for good once its replica was stopped.

**Cause:** The probe's timeout ended only the wait for a response's head.

**Fix:** It also fails a body that waits for data, and resets a tunnel.

**Test:** The case `region/stopped_replica_hangs_routed_response`, and `response_fails_once_its_replica_is_silent`.
