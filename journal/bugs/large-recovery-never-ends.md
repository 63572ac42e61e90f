# A large recovery never ended

- **Found by** a model that wrote none of the code, with `overload/large_recovery_never_ends`: a state of 400 MB, and a store outage of 32 s or 50 ms between replicas. One replica reached 8.6 GiB of memory.
- **Cause:** after 30 s all replicas uploaded the state, and each first chunk replaced the upload in progress. Any failed commit, and any store failure of over 2 s, also restarted the load or the upload.
- **Fix:** [each step keeps its progress](../large-recoveries.md), and a replica starts no upload while another advances.
- **Tests:** `large_state` in the simulator's recovery scripts, and the archive's `interrupted_write_and_load_keep_their_progress`.
- **Cost:** if a replica dies during its upload, the next one waits 10 s.
