# Planted bugs

## Problem

A sweep that passes proves nothing if the simulator cannot see the bugs that matter. We disable one
guard at a time and measure how many `swarm` seeds it takes until the expected check fails.

## Blind spots

The first measurement ran 120 to 300 seeds for each bug. These were missed or rare:

| Bug | Before | Cause | Change | After |
|---|---|---|---|---|
| `r5_eviction_ignores_activity` | no check | A needless eviction loses nothing, so no invariant objected. | Check `evicted_while_in_use` | 4 of 181 |
| `r14_adopts_foreign_vms` | no fault | No run had a second cluster. | A foreign VM in one run in five | 3 of 8 |
| `r7_rollback_ignores_epoch` | 0 of 120 | It is rare, and the history checker objects only if the epoch was known to be old when the request was sent. | Check `unrequested_rollback` at the commit | 4 of 214 |
| `r7_late_registration_applies` | 0 of 120 | It needs a duplicate and two restarts of one agent. | Fault sequence | 4 of 66 |
| `r10_lease_counts_from_reply` | 0 of 120 | Delayed replies were either harmless or timed out. | Replies at 90% of the timeout, then silence | 4 of 223 |
| `r10_expiry_ignores_drift` | 0 of 120 | Independent drifts rarely give a slow host and a fast leader. | That case in half of the runs, and the same sequence | 4 of 159 |
| `r10_grant_unfreezes_all_vms` | 0 of 120 | The agent also freezes its VMs when the lease ends. | VM operations fail during the silence | 3 of 300 |
| `r10_grant_without_quorum` | 1 of 584 | A host leaves a leader that cannot commit its reports. | A partition of the leader and one host from the followers | 4 of 150 |
| `r2_records_older_snapshot` | 1 of 300 | Duplicates rarely came after the next snapshot. | Replays of all reports, 1 to 8 s later | 3 of 109 |
| `r15_unreadable_frame_reads_as_zeros` | 0 of 300 | An outage already stopped the manifest's read. | Congestion, then an outage | 3 of 145 |
| `r15_zero_page_reads_template` | 0 of 300 | No run had a template. | Templates in the load | 3 of 35 |

## Bugs that disable two guards

| Bug | Guards | With one guard |
|---|---|---|
| `r11_no_check_before_response` | The guest's check and the agent's | 0 of 300: the agent cancels the request before the guest answers. With both: 4 of 20. |
| `r16_collects_from_stale_state` | The approval and the epoch limit | 0 of 120 when the approval was committed but not checked: a stale replica cannot commit at all. Without the commit: 4 of 90. |
| `r2_accepts_stale_completion` | The epoch and the attempt | Not measured. A resume changes both. |
| `r2_records_older_snapshot` | The parent and the order of ids | Not measured. An older snapshot fails both. |
| `r8_failed_put_counts_as_stored` | The retry and the final listing | Not measured. |

## Bugs that `swarm` catches weakly or not at all

- `r13_skips_silent_peer` first failed a debug assertion of openraft (4 of 152) before any of our checks could. It now
  diverges the log in 88 of 1,600 seeds and panics in one; why that changed was not traced. The consensus crate also has a scripted test for it.
- `r13_votes_below_log_floor` diverged the log in 1 of 300 seeds. `raft_log_skips_fsync` makes a
  replica exit in 4 of 11. Both stay with the scripted tests of the consensus crate.
  Its other five bugs were not measured under `swarm`.
- No check of `swarm` objects to a host that freezes its VMs before its lease ends. The
  `heartbeat-partition` scenario covers that half of R9.

## Seeds per catch

Catches by the expected check, on the commit at which each bug was last measured. A measurement
stopped at its third or fourth catch, so the rates are rough. The table of blind spots has the rest.

| Bug | Catches |
|---|---|
| `r1_evict_ignores_epoch`, `r3_runs_before_activation` | 3 of 3 |
| `r1_host_accepts_old_token` | 3 of 5 |
| `r1_replacement_keeps_epoch`, `r4_silence_retires_vm` | 3 of 11 |
| `r2_accepts_stale_completion` | 3 of 9 |
| `r2_capture_stays_final_after_run` | 3 of 50 |
| `r3_restores_missing_vm` | 4 of 137 |
| `r4_destroy_ignores_upload` | 3 of 18 |
| `r5_precopy_counts_as_final` | 10 of 200 |
| `r6_applies_outdated_update` | 3 of 109 |
| `r7_retry_unknown_guest_request` | 4 of 27 |
| `r8_capture_cleans_pages` | 4 of 166 |
| `r8_failed_put_counts_as_stored` | 4 of 120 |
| `r8_failed_put_leaks_slot` | 6 of 120, by any check |
| `r8_working_set_copies_obsolete_pages` | 44 of 120, by any check |
| `r8_write_during_upload_is_clean` | 4 of 12 |
| `r9_suspect_host_is_unreachable` | 3 of 17 |
| `r10_grant_during_expiry` | 3 of 160 |
| `r11_vm_ignores_deadline` | 4 of 42 |
| `r12_absence_is_exit` | 4 of 160 |
| `r12_trust_unverified_dirty_tracking` | 4 of 224 |
| `r15_one_invalid_read_is_corruption`, `r15_skip_frame_checksum` | 4 of 70 |
| `r16_collects_unrecorded_packs` | 3 of 4 |
| `r16_references_omit_older_packs` | 4 of 4 |

## Bounds that had been raised

Seven bounds were raised before release 9804ebf, although none had failed. A former bound is restored where a miss is less likely than 1 in 2,000.
That probability includes the uncertainty of the rate (a Jeffreys prior). The seeds start at 10,000, or at 0 for `r10_grant_unfreezes_all_vms`.

| Bug | Catches | Former bound | A miss below it | Bound |
|---|---|---|---|---|
| `r8_compaction_drops_unread_pages` | 33 of 700 | 100 | **1 in 100** | Stays 200, with 1 in 5,000 |
| `r10_expiry_ignores_drift` | 11 of 593 | 1,000 | 1 in 90,000 | Restored |
| `r10_grant_unfreezes_all_vms` | 5 of 340 | 2,000 | 1 in 40,000 | Restored |
| `r11_no_check_before_response` | 38 of 300 | 200 | Under 1 in a million | Restored |
| `r15_full_capture_lacks_pages` | 35 of 439 | 500 | The same | Restored |
| `r16_collects_from_stale_state` | 24 of 600 | 500 | The same | Restored |
| `r23_only_requests_are_unsaved` | 48 of 300 | 200 | The same | Restored |

The measurement showed that `r10_grant_unfreezes_all_vms` was [hardly caught any more](bugs/monitor-misses-vm-that-a-grant-restarts.md). Its row is from after that fix.

## The test

| Option | Result |
|---|---|
| Fixed seeds | Every change of the code changes what a seed does. |
| A parallel sweep for each bug, up to the first catch | 17.7 core-minutes on 8 cores, with one catch at seed 583. Each sweep wastes one seed per core. |
| One thread for each bug (chosen) | 6.6 core-minutes on 8 cores, with the last catch at seed 175. That includes seeds 0 to 175 without a bug. |

`cargo test` gets the feature from a dev-dependency, so the workspace is built once. The cost is that
`cargo build --all-targets` has the bugs too. They are inert there, since only a simulation enables
one.

## Scripted orderings

All 14 passed without a change of the product. Three first failed their own order check: the simulated
network had cancelled the delayed report, so the outcome was right although the ordering never
occurred. That is why each test matches its timeline.

## The cost of the test, with 82 bugs

The test had grown to about 100 core-minutes. A measurement of seeds 0 to 119 for each bug found three causes.

| Cause | Cost | Change |
|---|---|---|
| The search was parallel again, and wasted a seed for each of 32 cores and each bug | About 2,500 seeds | One thread for each bug |
| All seeds up to the last catch ran without a bug | As many as the rarest bug took | Only each catching seed. Sweeps cover the rest. |
| Ten bugs were not caught in 120 seeds, and five took over 70 | 8 core-minutes for the five, and at least 20 for the ten | An ignored test searches them |

The other 67 took 14 core-minutes, with the last catch at seed 49. Deleting the rare bugs was rejected: most have no scripted test that enables them, and
they are the only measure of what a long sweep can see. Recording a catching seed for each was rejected too, since any new draw in the plan voids it.

`r15_replica_marks_its_store` had the bound 200, but changed the result of none of 400 seeds, and was removed by mistake. Every wrong store of `swarm` has
its own address, so its nodes must also pass a challenge, which a false marker does not help. A volume that is unmounted behind the recorded address
causes no challenge, and the marker is then the only guard. `orderings/wrong_store.rs` scripts that: with the bug, an eviction ends with its snapshot on
the wrong volume. `swarm` has no such fault.

No planted bug failed `fenced_writer_archived`. The fence has two parts, and each now has one: the opening segment (`r29_recovery_skips_fence`, caught by seed 9)
and the check for a trimmed key (`r29_trimmed_key_counts_as_archived`, seed 59).
