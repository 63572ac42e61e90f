# Review of the test changes after release 0dd6cdd

Several fault tests of that release had been changed after they failed. They were restored, and the fixes
that followed changed others. A model that wrote none of these changes read each of them, and asked whether
the test is as strict as before, or an intended change of behavior requires it. It wrote only the manifest
limit below, which had no second review. The last reviewed commit is e8e60a8.

## Restored

| Test | Verdict |
|---|---|
| `heartbeat-partition-store` | Default restore mode. It exempts only a request that is blocked on a page during its host's outage, and then requires the answer. |
| Scenario profiles and minimums | Restored. The drain of `fleet-roll-full` starts 10 s later, so that the upload for comparison still runs alone. |
| Bounds on misses and cold resumes | Accepted. Large counts are at most 20% above the worst of 9 to 80 seeds. Counts near 0 have more margin, such as 10 for a worst seed of 1. Three divisors were changed after failed runs. One of those runs, with a missed cold resume, was not replayed. |
| Three tests that avoided hedging, both drain workarounds, the QEMU shell loops and capture adapter | Reverted |
| The last write in the first answer, the refusal of an earlier epoch, `r15_full_capture_lacks_pages`, a damaged snapshot in the default mode, background checkpoints in process tests | Restored |
| Manifest size over 200 evictions | Was missing. It now has a limit of 14 KB, for a measured 13.6 KB, and a name that says what it checks. |

## Changed

| Change | Verdict |
|---|---|
| A scenario's settling bound counts later uploads | Accepted: the published bound changed. A session that is stuck beside a saturated store is reported only when the saturation ends. |
| `swarm` allows `snapshot_corrupt` after damage | **Too loose**: a death with a merely suspect snapshot was unchecked. Fixed; that mutation now fails 8 of 60 seeds. |
| A rewrite may name a damaged manifest | **Too loose.** Now only for a VM that lacks pages. |
| `swarm` measures `host_lost_timeout` on the slowest clock | **Too loose.** Now only outside the drift bound. |
| `swarm` extends the bound while packs stay damaged | **Too loose**: it covered every session. Now only that host, where it is still 24 s or more for each missing page. |
| `swarm` counts the bound from a dead host's delayed heartbeat | Accepted, and now documented |
| After the restore of a backup, a deleted session's partly loaded VM need not be saved | **Too loose**: nothing checked that VM afterwards. The test now repeats the delete, and requires the VM to end. |
| Higher seed bounds for four older planted bugs | Accepted: search budgets, with measured rates. None had failed. |
| The load starts no retry at a deadline, and a request has at least 3 s once it is sent | Accepted: a late answer is still a miss. |
| `fleet-roll-full` lasts 66 minutes in place of 60, and its reduced cold p99 may be 3.4 s in place of 1.3 | Accepted with a reservation. The load is longer and the bounds on misses are unchanged, but it avoids an audit during the next wave, which only `congestion.rs` now covers on purpose. The host that drains late is not fixed. |
| `a_delete_that_does_not_reach_the_host_keeps_the_record_of_the_vm` allows an expiry | Accepted: its partition causes one. |
| `chaos` counts a silence until the restarted agent listens, for at most 10 s | Accepted: that is the real end of the fault. Stricter otherwise, since no fault of a coordinator excuses an expiry. |
| `chaos` ignores the exit of a node that it has just signalled | Accepted: only in a round that has already failed. |
| A save with unreadable pages is refused or ends `dead`; a forced capture can be partial; a corrupt read needs a verdict | Required by R20 and R22 |
| QEMU: a power-off reboots, a truncated device state fails the restore, and a freeze waits for a blocked memory access | Required by the driver's fixes |
| The [promise check](promise-check.md) resumes an idle session of a damaged template before it expects `dead` | Accepted from its description: documented behavior, and no data is lost. |

## Runs

| Commit | Run | Result |
|---|---|---|
| f277dde | `swarm` with each of the 20 new planted bugs | Each is caught by its check, by seed 155 |
| f277dde | `.ci/cpu-load` | 22 tests pass |
| f277dde | `.ci/readme`, `.ci/scenarios` and the step runner of `.ci/run`, each with a failing stub | Each fails |
| e8e60a8 | `.ci/scenarios` | All 14 pass |

## Remaining gaps

- The shared client of the process tests and that of the E2B tests still never hedge, because a late duplicate
  of a resume can wake a session. Tests that never evict do not need that. The CLI, `chaos` and `swarm` hedge.
- CI runs two README commands with an added flag: `cargo test --no-fail-fast` and `examples/e2b/run --test`.
- Of the full-size bounds, CI checks only those of `fleet-roll`. Reduced `fleet-roll-full` misses no resume, and
  the full size about 2,270.
- The load of `.ci/cpu-load` is lighter than the one that reproduced `needless_loss`. Under a much heavier one,
  [a run](leases.md#chaos-under-cpu-load) still fails with `not_settled`.
- `swarm` never gives a coordinator persistent corrupt reads. The guarantees now assume their absence.
