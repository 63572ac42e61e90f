# Closed tunnels made a sandbox unreachable

**Found by:** A model that wrote none of the code, testing the fix of half-closed tunnels.

**Symptom:** After 224 tunnels that their client had closed and their server had not, every request failed for a minute.

**Cause:** A full close looks like a half-close, so each relay kept its permits until its timeout.

**Fix:** Near a limit, each new request resets the half-closed tunnel that has been silent longest. The cost: with 192
open requests to a VM, that can be one whose reply is still to come.

**Test:** `request_near_the_limit_ends_the_oldest_wait_for_a_reclaim` and the case `e2b/closed_tunnels_block_sandbox`.

**Rejected:** A fixed limit on half-closed tunnels, which cuts some without need. Ending them in the supervisor, whose
Unix socket cannot signal a reset.
