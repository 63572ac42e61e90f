# A roll continued past a host that could not save

- **Found by** a model that wrote none of the code, reading the operator's tools.
- **Symptom.** A command that broke a host's bucket or key was repeated on every host.
- **Cause.** The roll waited only for the agent's heartbeats.
- **Fix.** After a restart it waits 6 s for the host's first report, and then while the host has a store fault, up to
  `--step-timeout`. That costs 6 s for each batch. A report that takes longer is missed; a probe on demand would need a
  new API route.
- **Tests.** `roll_stops_at_a_host_that_cannot_reach_the_store`.
