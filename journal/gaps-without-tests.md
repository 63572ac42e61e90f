# Gaps that have no test yet

The authors and testers of the fixes after 0cb8704b named these. Each still needs a case, and then a fix.

| Subject | Gap |
|---|---|
| Keys | A recovery that abandons a bucket revives the keys that were revoked in it, outside a region. An E2B sandbox's tokens outlive the key that created it. |
| Unsaved work | Checkpoints wait for the coordinators while grants arrive but reports do not, and during a rewrite. Under a frozen file system, VMs that write to their disks stop saving. A partition that begins just before a migration's last round still freezes its source. |
| Speed | In the reduced congested roll, the p99 of cached resumes rose from 0.27 s to 59 s with the new checkpoint schedule (one seed, not traced). Missed resumes fell from 235 to 218. The reduced idle wave takes 16.6 s instead of 12.1 s. |
| Captures | A snapshot of 0cb8704b that cannot be repaired would still show `intact`. The check for late writes compares the devices' queues, not all memory. |
| Replies | A router and the Rust client buffer a reply, and fail one above 64 MiB although it was applied: that of a fork or batch of about 480 sessions with the largest network policy. A failed create and an identical successful one can both get 201. E2B's `list` gives 400 for a template's tag. Unknown enum variants fail in the Rust client. A batch's first request ignores `--timeout`. |
| `swarm` | It finds neither the reset of the unsaved age by an agent's restart nor the stopped checkpoints of a drain; scripted tests do. A lagging replica excuses too much silence in about 8% of the seeds. |
| An untraced seed | Lost pages together with a damaged pinned pack gave `needless_loss` once. The generator now avoids that pair, which [weakens it](changed-tests.md). Trace it, and draw the pair again. |
| Imports | Seed 2035 fails with `saved_snapshot_regressed` while every node uses an outdated copy of the bucket. That was read as the documented limit. |
