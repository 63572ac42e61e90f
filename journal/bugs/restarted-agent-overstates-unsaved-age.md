# A restarted agent reported its uptime as the unsaved age

A model that wrote none of the code found it on real processes.

**Symptom.** `sandplane_host_unsaved_age_seconds` reached 1,485 s although all saves were current.

**Cause.** Each restore sets `was_found`, which the metric took for an adoption, so every new VM inherited the previous agent's clean time.

**Fix.** Only a VM that `Find` has adopted, or has yet to examine, inherits that time.

**Tests.** `limits/restarted_agent_overstates_unsaved_age`; `machines/checkpoints.rs`.
