# Gaps that have no test yet

The authors and testers of the fixes after 0cb8704b named these. Each still needs a case, and then a fix.

| Subject | Gap |
|---|---|
| Unsaved work | A [read that the disk stalls](bugs/stalled-disk-write-blocks-checkpoints.md) blocks its VM's captures. A VM with a lost page or a damaged manifest is [not saved during its rewrite](bugs/rewrite-exceeds-max-unsaved-age.md). A host stores no unreported snapshot before the switch to rules version 6, or [while it has grants](bugs/partition-during-rewrite-stops-saves.md) and a part of a rewrite waits for the archive. |
| Rewrites | The [last part](bugs/rewrite-exceeds-max-unsaved-age.md) only lists the earlier ones, so it clears a `corrupt` verdict about inverted bytes in them. The monitor [excuses that](changed-tests.md#changes-after-e7ce248b). |
| Expiry | A replica reads [256 refused batches](bugs/refused-batch-evict-deletes-session.md) at a time, and a further one restarts no timeout. |
| Rolled-back disks | A read can [show the older state](bugs/rolled-back-disks-answer-reads.md), and accept a revoked key, if the hosts that know better are silent and the store is slow. |
| Verification | After an import, `fleet verify` fails for a tenant's collected build that [hides a public template](bugs/import-exposes-public-template.md), even after a new build. |
| Placement | If the hosts have memory but no disk space, each placement that fails examines all of them. Not tried on real processes: it costs only time. |
| Captures | A snapshot of 0cb8704b that cannot be repaired would still show `intact`. The check for late writes compares the devices' queues, not all memory. Not shown: neither such a snapshot nor a late write outside a queue is known. |
| `swarm` | It finds neither the reset of the unsaved age by an agent's restart nor the stopped checkpoints of a drain; scripted tests do. A lagging replica excuses too much silence in about 8% of the seeds. These are gaps of the simulator, which no case can show. |
| An untraced seed | Lost pages together with a damaged pinned pack gave `needless_loss` once. The generator now avoids that pair, which [weakens it](changed-tests.md). Trace it, and draw the pair again. Not shown: its seed was not recorded. |
| Imports | Seed 2035 fails with `saved_snapshot_regressed` while every node uses an outdated copy of the bucket. That was read as the documented limit. It was not tried on real processes. |
| Rolls | In an overfull local fleet, the first drain's returns were slower than 0cb8704b's in two of three runs, and steady uploads were 1.8 to 4.5 times as large. The full-size simulated `fleet-roll-migrating` was not empty after 90 s, where the manual says 68. Those builds evicted the packs of running VMs, and none of this was traced. It was not measured again; the README lists the slower returns under `waves_meet_their_latency_bounds`. |
| Leads | An eager restore during both a disk stall and a store outage may not return to the cache. A request may get 429 after its commit. Neither was tried on real processes. |
| Fine pages | On 4 of 8 seeds, the slowest simulated return with fine pages takes 2.2 to 3.1 times the one with real pages. That is an error of the simulator's model, which no case can show. |
