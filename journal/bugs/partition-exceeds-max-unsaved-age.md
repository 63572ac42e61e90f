# A host that was cut off from the coordinators stopped saving

A model that tested the fixes after 0cb8704b named it: a partition of 75 s cost 62 s of writes.

**Symptom.** In `lifecycle/partition_exceeds_max_unsaved_age`, a host died after 25 s without the coordinators, with a healthy store and a `max_unsaved_age` of 4 s. It lost 25 s of writes, and now loses 1 s.

**Cause.** Each checkpoint waits for the record of its predecessor, and a rollback used only recorded snapshots.

**Fix.** The host stores unreported snapshots on top of the awaited one, and names the newest in a hint. A resume that has consent to a rollback records it first.

| Rejected, by reasoning | Why |
|---|---|
| Refusing writes once one is overdue | A silence within the lease must freeze nothing (R9) |
| A chain of reported snapshots | Each capture drops its grandparent's baseline, so an agent's restart, as in every recovery, would make all busy VMs rewrite |
| Replacing the awaited snapshot | Its report can still arrive, and has the same effect |
| Recording the hint when the lease expires | A host that returns would rewrite its VMs |
| Listing the session's objects at each rollback | It would also find uploads that their host has stopped because they inherit damage |

An unreported capture has an id from the range of a migration's rounds. The VM therefore keeps its baselines, also if release 0cb8704b has started it.

**Cost.** Each such snapshot repeats the writes of the earlier ones. The reduced `heartbeat-partition` uploaded 138.4 GB instead of 137.4, and `heartbeat-partition-past-lease` 196.4 instead of 192.5 (seed 0, simulated, beside other changes).
Each rollback reads one more object. One that finds a snapshot also waits for one more segment of the archive.

**Tests.** The case; `orderings/unsaved_age.rs` with `r23_saves_wait_for_coordinators`. Of 300 seeds of `swarm`, 23 stored such a snapshot and 7 recorded one.
