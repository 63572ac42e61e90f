# A heartbeat partition froze a migration's source until it healed

A model that wrote none of the code found it on real processes.

**Symptom.** Both hosts were cut off from the coordinators during a pre-copy. The source froze for the last round 18 s later, and stayed frozen for 41 s.

**Cause.** Only a commit ends that freeze, and neither host checked that it could reach a coordinator.

**Fix.** Each host pings a replica before the last round, which costs two round trips while the VM still serves. A partition that begins after those pings still keeps the source frozen:
it cannot know whether the destination was activated.

**Tests.** `migration/partition_freezes_migration_source`; `orderings/migrations.rs`, with either host cut off.
The later partition is the expected failure `migration/partition_in_last_round_freezes_source`: one of 40 s paused the writes for 41 s.
