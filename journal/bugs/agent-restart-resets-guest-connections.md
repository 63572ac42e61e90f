# A restart of the host's agent resets the guests' connections

**Found by:** A model that wrote none of the code.

**Symptom:** A guest's download was aborted, although its VM kept its lease.

**Cause:** An adoption ends the run of a VM, and each run had its own gateway.

**Fix:** If a later driver instance ends the run, the gateway continues until its own lease deadline. A run that starts
before then inherits it, and does not tell the guest to abort its connections. A VM that stays frozen after its adoption
keeps them until that deadline or its destruction.

**Test:** `connections_survive_an_adoption_within_the_lease`, and the case `agent/agent_restart_resets_guest_connections`.
