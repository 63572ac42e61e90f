# An agent's restart reset `max_unsaved_age`

A model that wrote none of the code found it on real processes.

**Symptom.** One restart and then a host's death lost 40 s of writes, with a bound of 30 s. A restart every 20 s prevented all saves.

**Cause.** The new agent dated an adopted VM's writes from the adoption.

**Fix.** Writes of unknown age are due at once. The `clean-time` file is not used for this: it can be missing, and covers the whole host.
Each restart now costs one checkpoint of each dirty VM.

**Tests.** `lifecycle/agent_restart_exceeds_max_unsaved_age`; `orderings/unsaved_age.rs` with `r23_restart_resets_age`.
