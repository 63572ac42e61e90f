# Large network policies block an agent's start

**Found by:** A model that wrote none of the code, on real processes.

**Symptom:** With 270 VMs that had the largest policy, a restarted agent could not register, and another tenant's session got 503.

**Cause:** All of a host's assignments form one message, which exceeded the general limit of 32 MiB.

**Fix:** Messages with assignments have [a limit that a host's VMs cannot reach](../size-limits.md).

**Test:** The case `region/network_policies_block_agent_start`, and `largest_policies_fit_into_a_registration_and_into_the_pages_of_a_list`.
