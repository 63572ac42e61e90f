# The simulator's blind spots

## Problem

250,000 `swarm` seeds passed while the product expired healthy hosts after a quorum loss, killed intact
sessions after one host's bad reads, destroyed the only good copy of a damaged pack, never saved a
guest that worked without requests, and never drained a host that had lost its disk.

Two things were missing. Some faults never occurred: no stored object was damaged, no latency lasted,
and no guest wrote by itself. And some checks could not fail: any injected fault excused every expiry,
and nothing looked at a drain.

With the new faults and checks, and before the fixes of leases and hosts, 400 seeds gave 35
`unexplained_expiry`, 6 `drain_not_ended`, 1 `good_copy_not_saved` and 2 `damage_not_reported`.

## Decisions

| Question | Rejected, without a measurement | Chosen |
|---|---|---|
| How to damage an object | Change its bytes. Every P1 check would then need an exception for damaged sessions. | An overlay that only the store's clients see. The monitor reads the repaired store, so the old checks stay as they were. |
| What explains an expiry | Any network or node fault in the last 30 s. That covers most of a 45 s run. | A sum: the time in which the host was cut off while a quorum could exist, plus derived renewal times, must reach the lease's silence. |
| When to check R22 | At the destroy, which sees only final snapshots | At each recorded rewrite, page by page through the lazy loader. The existing check of a destroy compares the VM with that snapshot. |
| How to model writes without requests | Teach them to the history checker | A range of memory that clients never read. The monitor's comparisons still cover it. |

The expiry check is weak where `lease_duration` is only four heartbeat intervals, because trying three
replicas then explains most of a lease. The metric and the checkpoint bound of R23 are checked for one
guest after the faults, not during them.

## What the sweeps found

| Seeds | Symptom | Cause | Change |
|---|---|---|---|
| 1 of the first 531 | The sweep hung | Product: a VM that exited while an upload was due started uploads in a loop that never yielded | Fixed. The executor now fails a task that reads the clock 20 million times in one poll. |
| 8 of 312,000 | `object_leaked` | Product: a restarted upload abandons objects under the saved snapshot's writer id, which the collector skipped. Earlier runs always replaced that snapshot before the end. | The collector examines those objects too. A sweep costs one more read for a session that was saved once. |
| 10 of 312,000 | `drain_not_ended`, `not_settled` | While packs stay damaged, each rewrite confirms every damaged range again, up to four times at about 1.2 s each. Four ranges at a prefetch concurrency of 1 took 21 s per upload. | The published bound starts when all faults have ended, so the new check was wrong to apply it. The host of such a VM gets a term for each missing page. The product still repeats those reads. |
| 1 of 264,000 | `unexplained_expiry` | Product: heartbeats and reports shared one choice of replica. Reports moved it, and every retry of a heartbeat reached the one replica that was cut off. | An unanswered heartbeat is followed by one to the next replica. |
| 1 of 6,800 | `not_settled` | A heartbeat arrived 21 s after its host had died, and renewed the lease. The leader's clock was also far too slow. | The bound counts from that arrival. Outside the drift bound, the slowest clock measures `host_lost_timeout`. |
| 5 of 6,800 | `good_copy_not_saved` | The check: a VM that lacks template pages must keep naming the template's damaged manifest | For such a VM only damaged packs count. |
| 1 of 2,000 restores of a backup | `not_recovered` | A partly loaded VM outlived its session's delete and collection, and the backup brought the session back. Its VM cannot be saved. | The check exempts that VM. It stays `evicting` until the operator repeats the delete. |

## Seeds per catch

Each figure is the number of seeds up to the 12th catch by the expected check, divided by 12.

| Mean | Bugs |
|---|---|
| 94, 86 | `r12_trust_unverified_dirty_tracking`, `r10_grant_unfreezes_all_vms` |
| 62, 61, 59, 56 | `r12_absence_is_exit`, `r12_drained_before_search`, `r10_lease_counts_from_reply`, `r10_expiry_ignores_drift` |
| 52, 52, 51, 50 | `r7_late_idle_timeout_applies`, `r7_rollback_ignores_epoch`, `r22_host_ignores_damage`, `r12_lost_vm_blocks_drain` |
| 46, 43, 40, 35 | `r22_rewrite_skips_clean_pages`, `r21_forgets_proposed_expiry`, `r16_collects_from_stale_state`, `r21_discards_late_grant` |
| 34, 32, 30, 30 | `r5_eviction_ignores_activity`, `r15_one_invalid_read_is_corruption`, `r10_grant_during_expiry`, `r23_unknown_count_is_clean` |
| 29, 29, 26, 26 | `r21_counts_silence_without_quorum`, `r6_applies_outdated_update`, `r20_resume_skips_verification`, `r22_partial_reported_as_full` |
| 24, 21, 20, 19 | `r3_restores_missing_vm`, `r15_full_capture_lacks_pages`, `r15_skip_frame_checksum`, `r8_capture_cleans_pages` |
| 19, 19, 17, 16 | `r16_cache_forgets_sessions_at_restart`, `r8_failed_put_leaks_slot`, `r20_host_read_is_verdict`, `r2_records_older_snapshot` |
| 14, 13, 12, 11 | `r22_verdict_ignored_while_active`, `r8_failed_put_counts_as_stored`, `r15_unreadable_frame_reads_as_zeros`, `r23_only_requests_are_unsaved` |
| 10, 9, 4, 4, 2 | `r15_read_around_ignores_overrides`, `r11_no_check_before_response`, `r16_cache_keeps_deleted_session`, `r7_repeated_drain_refused`, `r16_delete_keeps_metadata` |

The other bugs need fewer than 9. `r13_skips_silent_peer` needs debug assertions, and was not measured.
Four older bounds were raised to keep 20 times these means with a margin: those of
`r10_expiry_ignores_drift`, `r10_grant_unfreezes_all_vms`, `r11_no_check_before_response` and
`r16_collects_from_stale_state`. None had failed at its old bound.

These needed a sequence of their own. The first three became rare when R21 delayed expiries.

| Bug | Before | Sequence | Mean after |
|---|---|---|---|
| `r10_expiry_ignores_drift` | 0 of 250 | A slow host is cut off for its lease (1 of 400), and such runs often have short heartbeat intervals | 56 |
| `r10_grant_unfreezes_all_vms` | 1 of 400 | VMs are stopped from before a lapse until after the next grant | 86 |
| `r10_grant_during_expiry` | 0 of 300 | A host returns while the proposal of its expiry stalls | 30 |
| `r22_partial_reported_as_full` | 1 of 300 | Damage after each of four restores, on lazy hosts without a cache | 26 |
| `r22_rewrite_trusts_template` | 4 of 1,500 | Damage of frames alone did not help (5 of 1,500). It must come early, with several verifications. | 34 (29 of 1,000) |

## Two more bugs in the first full sweep

About 243,000 new seeds on 03126a5 gave two failures of `drain_not_ended`. Both were product bugs, and each has a test that
fails without its fix.

| Seed | Cause | Fix |
|---|---|---|
| 20215086 | A late duplicate of `Unassigned` retired a VM again just after its destruction was recorded. The host applied that assignment to the old slot and then forgot the slot, so the record stayed for ever. 0dd6cdd has the same code, but nothing checked that drains end. | The host keeps a slot that was assigned since its report was sent. |
| 20243457 | With every pack damaged and the ranges sharing few requests, confirming the first took longer than `stall_timeout`. The load ended as an outage and was retried without end, so the eviction never finished. | The first five invalid answers to a read count as progress. |

The first test for the second bug read the ranges one at a time, and passed without the fix: each confirmation
already counted as progress. After both fixes, 250,000 other seeds passed.
