# Verifying a snapshot before a rollback

## Problem

A rollback retires the former VM, which can hold the only intact copy of a saved page. It checked only for reported damage, and a lazy
restore reads only the working set. With one other pack damaged, the rollback got 200 and the page was lost
(`data/rollback_ignores_unreported_damage`). A report during the restore abandoned the rollback, so one host with corrupt reads could fail
every retry. The special cases against that [ignored real damage](bugs/rollback-retry-ignores-damaged-read.md).

## Options

The figures are from one run of the reduced `heartbeat-partition-dead-hosts`, seed 0, which allows 4 missed resumes.

| Option | Result |
|---|---|
| No verification | 79 rollbacks, 0.46 s at p50; 1 missed resume |
| The leader verifies | Not built. Its four connections would serve all sessions of a dead zone. |
| The restoring host reads everything from the store | 69 rollbacks, 45 s at p50; 7 missed resumes. Most of the bytes are the templates'. |
| **The same, but a cached copy suffices for a template's page** | 86 rollbacks, 4.4 s at p50 and 49 s at most; 2 missed resumes. This run also had the archived log's waits. |

An intact read by a host is proof, because every byte is checked against the recorded manifest. A failed read remains only a report (R20).
A restored VM now waits for the verdict on such a report, so version 5 has no retry host.

## Remaining gaps

- A cached template is not pinned. If its damage in the store stays unreported until every cache has dropped it, the session is as
  corrupt as the template's idle sessions.
- A reported exit and `fleet confirm-lost` skip the verification. After a false confirmation, the VM can have been the only intact copy.
- These reads do not wait for the bulk window, so many rollbacks at once can fill the store's link. In the elevated queue of that window, the reduced `zone-loss` still had a cold p99 of 1.2 s
  (1.5 s on a slightly earlier build without it), so that was not kept.
- `swarm` checks `rollback_to_damaged_snapshot`, but did not catch its planted bug in 200 seeds. A scripted test does.
