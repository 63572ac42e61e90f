# A leader without the store blocked a restore

Found by a model that wrote none of the code, testing restores on real processes.

**How it showed.** The leader was cut off from the store, the other replicas were not, and the recovery did not
end.

**Cause.** Only the leader performed the steps, and nothing replaced it.

**Fix.** Any replica performs a step that is overdue by 30 s, and gives it up when the phase changes. Each step is
checked against the phase when it is applied.

**Cost.** A search that takes longer than 30 s runs on all three replicas, and its results are committed up to
three times.

**Tests.** `restore_ends_although_the_leader_cannot_reach_the_store`; the case
`recovery/leader_without_store_blocks_restore`.
