# A returned pin did not repair an active session

- **Found by** a model that wrote none of the code, with `migration/returned_pin_does_not_repair_active_session`: reads still blocked 99 s after the host's return.
- **Cause:** the leader read only the snapshots of dead sessions again, and at intervals that grew to 6 hours.
- **Fix:** it reads every corrupt snapshot again, and within 15 s of any host's return. That costs a scan of the running sessions every 5 s.
- **Tests:** `active_session_is_repaired_when_the_host_with_its_pin_returns`.
