# Gaps that have no test yet

The authors and testers of the fixes after 0cb8704b named these. Each still needs a case, and then a fix.

| Subject | Gap |
|---|---|
| Unsaved work | A host stores no unreported snapshot after a rewrite that lacks pages, or between the parts of one. A VM that returns during the rewrite of its eviction is not saved until that ends. A recovery that loses the record of a checkpoint cannot use the unreported snapshots on top of it. Under a frozen file system, eager QEMU guests that write to their disks stop saving. A partition that begins just before a migration's last round still freezes its source. |
| Placement | If the hosts have memory but no disk space, each placement that fails examines all of them. |
| Captures | A snapshot of 0cb8704b that cannot be repaired would still show `intact`. The check for late writes compares the devices' queues, not all memory. |
| Replies | A router and the Rust client buffer a reply, and fail one above 64 MiB although it was applied: that of a fork or batch of about 480 sessions with the largest network policy. |
| `swarm` | It finds neither the reset of the unsaved age by an agent's restart nor the stopped checkpoints of a drain; scripted tests do. A lagging replica excuses too much silence in about 8% of the seeds. |
| An untraced seed | Lost pages together with a damaged pinned pack gave `needless_loss` once. The generator now avoids that pair, which [weakens it](changed-tests.md). Trace it, and draw the pair again. |
| Imports | Seed 2035 fails with `saved_snapshot_regressed` while every node uses an outdated copy of the bucket. That was read as the documented limit. |
| Rolls | In an overfull local fleet, the first drain's returns were slower than 0cb8704b's in two of three runs, and steady uploads were 1.8 to 4.5 times as large. The full-size simulated `fleet-roll-migrating` was not empty after 90 s, where the manual says 68. Those builds evicted the packs of running VMs, and none of this was traced. |
| Leads | A name's create that gets 503 and then 409 may store no record for an import. An eager restore during both a disk stall and a store outage may not return to the cache. A request may get 429 after its commit. |
| Fine pages | On 4 of 8 seeds, the slowest simulated return with fine pages takes 2.2 to 3.1 times the one with real pages. |
