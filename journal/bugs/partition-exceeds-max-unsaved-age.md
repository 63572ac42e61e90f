# A host that was cut off from the coordinators stopped saving

A model that tested the fixes after 0cb8704b named it: a partition of 75 s cost 62 s of writes.

**Symptom.** In `lifecycle/partition_exceeds_max_unsaved_age`, a host died after 25 s without the coordinators, with a healthy store and a `max_unsaved_age` of 4 s. It lost 25 s of writes, and now loses at most 1 s. A Linux guest with an age of 10 s lost 45 s, and now 5 s.

**Cause.** Each checkpoint waits for the record of its predecessor, and a rollback used only recorded snapshots.

**Fix.** The host stores unreported snapshots on top of the awaited checkpoint, each with a hint. It starts after two heartbeat intervals without a grant, or a quarter of the age without the archived record.
An unreported capture has an id from the range of a migration's rounds. The VM therefore keeps its baselines, also if release 0cb8704b has started it. Everything waits for rules version 6.

## What gives up a lost VM's writes

Only a delete, and a resume whose plan is `RollBack`. Each resume that names an epoch either follows a lookup, or carries `lacks_unreported_lookup`, with which the state machine refuses that plan. So a replica with an outdated state cannot skip the lookup.

| Path | Handling |
|---|---|
| A resume with consent or under the automatic policy, a guest request, E2B's `connect` | All are that command. The lookup records the newest snapshot. |
| A lease's expiry, `confirm-lost` | They give up nothing. For a session that was never saved they record the awaited checkpoint, since it would show as `dead`. |
| A fork, a named snapshot, a checkpoint, a timeout or a retention | Refused or suspended while a rollback is required |
| A migration whose source dies | An ordinary rollback. A source without grants no longer returns to its transfer, which stopped its saves. |
| A recovery from the archive | The same lookup, once the former leases have ended |
| An import | Its search takes the newest manifest |
| A suspect or corrupt saved snapshot, an unsavable VM | The same lookup. The recorded snapshot keeps the mark until its own verification. |
| A sealed bucket, a replica with another bucket | 503 |
| The collector | Keeps each object that is newer than the saved snapshot, and deletes the others with their hints |

## Rejected

The commit "Keep saving a VM while its host cannot reach the coordinators" has the first design. The first three rows come from reading it.

| Option | Why not |
|---|---|
| One hint for each session, overwritten in place | A late PUT, or a second loss of contact before the record, named an older snapshot |
| Skipping the lookup for a recovered, suspect or unsavable session, or in a sealed bucket | Those rollbacks lost the writes |
| Recording the newest snapshot of a `dead` session without consent | The host may store a later one, which does not build on it and could not be recorded |
| Refusing writes once one is overdue | A silence within the lease must freeze nothing (R9) |
| A chain of reported snapshots | Each capture drops its grandparent's baseline, so an agent's restart, as in every recovery, would make all busy VMs rewrite |
| Replacing the awaited snapshot | Its report can still arrive, and has the same effect |
| Recording the newest snapshot when the lease expires | A host that returns would rewrite its VMs |
| Taking any newer manifest, without a hint | Its host may have stopped it because it inherits damage, or because its parent was replaced |
| Starting only after two heartbeat intervals without a grant | It missed an age of 3 s in 4 of 600 seeds, and does not cover lost reports or stalled commits |

The first build of the present design failed 47 of 400 seeds with `object_leaked`: the collector listed the hints, and refused to delete their keys.

## Cost

- Each unreported snapshot repeats the writes of the earlier ones, and all stay until the session's next save. A host with grants whose reports are never recorded stores them without limit.
- Each rollback lists the session's objects and reads the marker, so it gets 503 while its coordinator cannot read the store. So does the resume of a session that is dead because its host is lost.
- One that finds a snapshot also reads its hint and its manifest, and waits for one more segment of the archive.

The reduced scenarios, in one simulated run each (seed 0), before and after:

| Scenario | Uploaded GB | Missed resumes |
|---|---|---|
| `heartbeat-partition` | 138.4, 136.4 | 0, 0 |
| `heartbeat-partition-dead-hosts` | 513.0, 541.1 | 1, 2 |
| `zone-loss` | 270.2, 269.5 | 31, 33 |
| `zone-loss-confirmed` | 296.2, 295.9 | 0, 0 |

The cost on a congested store was not measured.

## Tests

The case, and `qemu/partition_exceeds_max_unsaved_age_of_guest`; `orderings/unreported.rs`; `recovery/replay.rs`. The monitor has two new rules, `cut_off_host_stopped_saving` and `unreported_snapshot_ignored`.
Only 1 of 500 ordinary seeds of `swarm` cut a write off for long enough to test the first. `tests/swarm.rs` therefore adds a long partition to the seeds' plans, where both rules catch their planted bugs within three seeds. 600 such seeds passed, of which 268 recorded an unreported snapshot.
