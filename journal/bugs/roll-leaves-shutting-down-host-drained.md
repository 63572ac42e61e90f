# A roll left a host drained that it had found shutting down

**Found by:** A model that wrote none of the code, reading the roll and the shutdown.

**Symptom:** The roll reached a host after its SIGUSR1, and exited with 0. The host stayed `drained` after its restart.

**Cause:** The roll took `draining` for an operator's drain, so it never ended the drain that it set itself.

**Fix:** The API's host has `is_shutdown_drain`, and the roll undrains such a host.

**Test:** `roll_undrains_a_host_that_it_found_shutting_down`.
