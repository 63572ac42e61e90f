# Reviews of test changes

## The 14 tests that were weakened before release 0cb8704b

A model listed them from the changes after e5be025f, and another gave these verdicts. It ran the cases, and only read the Rust tests and CI's scripts.
This section supersedes the later ones where they differ.

| Commit | Test and weakness | Verdict |
|---|---|---|
| 6c119212 | `source_with_a_copy_of_the_bucket_hands_no_vm_over` provoked a report before it migrated | Restored by 6c925d99, which fixed the loss |
| 74895012 | Three lease cases: round trips of 25 and 3 s instead of 50 and 9.5, and a partition of 115 s instead of 117 | Restored with this section, as three further cases that are expected to fail. `core/round_trip_below_half_lease_freezes_vms` froze 2 of 4 VMs, and `core/tls_round_trip_below_timeout_freezes_vms` failed 58 requests, each in one run. `core/partition_near_lease_freezes_vms` froze VMs in two runs of four, of which one overran by 0.4 s. |
| e43eb4a3 | Every tenth `swarm` seed recovers, without a check of the clients' history or of the archive | **Still weaker.** `swarm/restore.rs` discards its `Recorder`, and does not start `watch_archive`. |
| ae19ce5c | Peer resumes left the bounds on cold resumes | Restored by 1ae229a9 for the reduced `fleet-roll`, `fleet-roll-migrating`, `hosts-return-empty` and `combined`, the last as an expected failure. **Still weaker** in the other scenarios and at full size. |
| b5d15f6b | `rollback_to_damaged_snapshot` ignored every damaged pack of a template | Restored by 6c925d99: only a pin on the new host excuses one |
| d4990d25, 1692c5f8 | `swarm`'s recoveries omit `CopiedBucket` if a majority can be misdirected, and repeat a refused resume | **Still weaker**; both remain in `swarm/restore.rs` |
| 1af98b32 | `history/check_guests.py` excused every guest for 17 s after the loss of a witness | Restored with this section: only a guest on the fault's host, or one that migrates during it. Excusing only migrations to that host reported errors that the manual allows. **Still weaker** for the three faults that can restart any agent, which excuse every guest. One run of four guests passed, with six faults of the other kind. `tools/guest_checker_excuses_bystander` fails with the former checker. |
| 251b5caa | `recovery/restore_reverts_idle_timeout_without_hint` was removed | Restored with this section, as [an expected failure](bugs/recovery-reverts-unarchived-idle-timeout.md) |
| 854435d7 | `load/starved_cluster_stays_safe` has up to seven runs, down to nice 0, instead of three at nice 14 | **Still weaker.** CI requires it, and three runs can verify no answer on a busy machine. |
| 37eacc59, a1d89fe9 | The `leases::` process tests run after CI's concurrent steps | **Still weaker.** Only `.ci/cpu-load` runs them under load. |
| 99eeae27 | 14 planted bugs are in an ignored test | **Still weaker.** No script of CI runs it. |
| a96042bd | `data/read_back_reads_collected_packs --pins` needed over 0 pinned bytes instead of 48 MiB | Restored with this section, and it passes. Its setup reads the disk and evicts again until 48 MiB are pinned. |
| 29c54aa1 | The workload of `fine_pages_agree_…` was chosen among five | Restored by 6c3b375a: the original workload passes its two comparisons as `fine_pages_agree_with_real_pages_on_a_partly_cached_session`. Only the chosen one checks for enough faults. |
| f62b002c | `replaced_vm_does_not_answer_after_a_pause_that_no_clock_counts` lost its `should_panic` | **Still weaker.** It requires the stale answer on a held binding, which [no host can prevent](bugs/paused-host-outlives-lease.md), so no test is expected to fail for it. |

## Restorations after migrations and pins

A model that wrote none of the tested code made these changes. Another read the changes of the cases and of the monitor, except those that followed the run of the suite, and accepted them.
This section supersedes the next where they differ.

| Weakness | Now |
|---|---|
| Every case and process test drained by eviction, and five directories had no peer reads | Hosts have the defaults. 372 cases ran so on d3c6a4d8, with a probe for migrations and peer reads, and the 18 failures were read. A case in which either occurred keeps its option unless its subject is independent of it, because a peer can hide a missing object while the case still passes: 19 keep `--evict-on-drain`, and 38 `--no-peer-reads`, three of them newly. Two process tests keep the first. Two upgrade cases now require that no former VM process remains, instead of no VM. |
| Five cases ran only with `--read-back` | Each has a variant with `--pins` |
| `unstarted_guest_saves_unloadable_snapshot` could pass without its trigger | It fills a ring until that blocks, and asserts that the guest has not run. **It was not seen to fail without the fix**: it passes on 9804ebf, whose bug also needed a writeback. `capture_leaves_no_output_in_a_ring` remains that bug's test. |
| `agent_restart_blocks_roll --whole-store` accepted any failure of the first roll | It requires the unknown outcome, the step, and that the drain took effect |
| Four E2B cases asserted their former bugs | They accept the documented limit or its fix, and still check that nothing is lost. The listed state on a suspect host is no longer checked. |
| `evicted_while_in_use` took its threshold from the assignment | It takes the configured one, after an `EvictEarly` command. No planted bug covers that. |
| `destroyed_during_upload` exempted each PUT at or below the latest saved capture | Only that of an object which a saved snapshot has needed. Each frequent planted bug is still caught. |
| The 14 rare planted bugs were never searched | All are caught at 324691e7, the last by seed 383, in 13 minutes. CI still omits that test. |
| `starved_cluster_stays_safe` failed if three runs verified no answer | The same three runs, then up to four at nice 10, 5 and 0 beside the same loops. Each run's violations count, and a verified answer is still required. The further runs have not been needed yet. |
| A recovery could adopt a VM that was never activated | `unactivated_vm_recovered`, after [a loss](bugs/recovery-adopts-aborted-destination.md) that the monitor saw only by chance |

| Other change | Verdict |
|---|---|
| `rollback_to_damaged_snapshot` exempts a VM that had crashed when its host was confirmed as lost | Looser, and required: that rollback is documented to skip the read |
| The tests of pins damage their pack without truncating it | The same assertions. A hedged checkpoint listed the truncated file in 9 of 48 runs under load, and in none of 48 afterwards. |
| `bench_passes_with_lost_sessions` has `--read-back` | The caches had saved its sessions, so it ended in its setup |
| The simulated operator repeats a stale consent after either refusal | Still one repeat |
| The history rules of families moved to a checker of the record | Stricter by its description; the diff was not read |
| `fleet-roll-migrating`, a new scenario, bounds its handovers and evictions instead of its peak of draining VMs | Changed after it failed. Judged by its description: it no longer shows how many VMs drain at once. |
| `.ci/run` splits `cargo test` by package, and lowers the priority of the simulated tests | The same tests |

**Still weaker:** each other row of [the next section](#weaker-and-not-restored), such as the lease tests without load and the workload of `fine_pages_agree`. Scenarios and `bench` choose their own drain.

### Runs

The load average was 100 to 225 on 32 cores.

| Build | Run | Result |
|---|---|---|
| 324691e7 | The 137 cases of `clients`, `e2b`, `sdk` and `tools` | 136 passed. `bench_passes_with_lost_sessions` passes since its change. |
| 1692c5f8 | The other 438 cases of 330da9e3, without `starved_cluster_misses_time_bounds` | 429 passed, and one failed as expected. Six failed and then passed unchanged: three template builds and a roll's step timed out, a read got `not_serving`, and `partition_within_lease_freezes_vm` missed its margin. Two passed after a change of their setup. |
| 3ab9434b or shortly before | The 16 process tests of upgrades | Pass |
| 324691e7, 1692c5f8 | `cargo install --locked --git file://...`, then `sandplane demo` | Pass. With a reused `--target-dir`, cargo installed the former revision's binary under the new one's name. |
| 324691e7 | Deferred pages in a store outage, with their cache files deleted, damaged or truncated; a migration and an agent's restart in that outage; an eviction after damage in the store | Reads block as documented, and all data is right afterwards |
| 324691e7 | Malformed batches; batches through a router while one cell has no quorum; token and configuration files with other line ends and spellings | Clear refusals. A `batch delete` called a missing session's outcome unknown, and took 28 s with `--timeout 15s`. |
| Three builds | [29,624 new `swarm` seeds](bugs/swarm-seeds-after-migrations.md) | 22 failed |

## After release e5be025f

This is an independent model review: the model wrote none of the product and none of these changes. It read the diffs of the simulator's monitor, of `swarm`, of the
recovery, ordering and process tests, and of the Python cases named below. It wrote the restorations, which had no second review. A second such model read every diff of the
[ported recovery cases](recovery-cases.md), of their harness and of `.ci/`, and ran eight of e5be025f's cases unchanged on the importer. Six passed. One ended in its setup, because a rollback
now reads the whole snapshot, and one with a `not_serving` read on an overloaded machine.

### Weaker, and restored

| Change | Restoration |
|---|---|
| After a replay, `served_session_lost` excused the loss of any session whose VM had never run. That includes a confirmed idle fork, and it also switched `saved_session_lost` off. | A session that was shown as saved must be recovered |
| The same check had an exemption, `may_be_deleted`, that nothing set | Removed |
| `delete_is_kept_without_its_tombstone` kept a restart of the replicas that belonged to the removed mechanism | It recovers at once |
| The test of a checkpoint on an accepted older VM was replaced by one of the replay, but the importer still chooses among VMs | Ported to the importer, **where it fails**: the given-up VM replaces a confirmed checkpoint, after consent. e5be025f kept it, through the rollback hint. It takes the loss of the archive, so it is now a tested limit, and the manual names the lost checkpoint. |
| `twice_unlisted_manifest_loses_checkpoint` lost its precondition that a listing omits the manifest. A replay lists none, so **its fault no longer occurred**. | It deletes the archive, and has the precondition again |
| `restore_lowers_eviction_count`, `repeated_restore_reissues_counters` and `quorum_loss_skips_adoption` ran only the replay, although the importer keeps the code of their bugs | Each also runs with `--import`, with e5be025f's steps and assertions |
| `agent_restart_blocks_roll` kept its former fault, an outage of the whole store, behind a flag that nothing passed | `agent_restart_blocks_roll_after_store_outage` passes it |
| The cases of five directories run without peer reads, and the variables that select peers or the read-back never reached a host, because the runner deleted them | Both variables work. With peers, 142 of the 145 cases of `data`, `safety` and `recovery` passed. Two ended in a setup that needs reads from the store, and one needed `--read-back`. **By default those directories still test a configuration that is not the default.** |

### Weaker, and not restored

| Change | Verdict |
|---|---|
| 14 rare planted bugs are searched only by an ignored test, which CI does not run. The bounds of 11 rose from 1,000 to 3,000 seeds to 5,000, and six other bounds rose two- to fivefold. | **CI no longer shows that `swarm` catches them.** Each rule keeps a frequent bug. Run that test before a release. |
| `r15_replica_marks_its_store` was removed | Its cause was not traced. `orderings/wrong_store.rs` still fails for any write but a challenge to a wrong store. |
| Partition of 117 to 115 s, round trips of 50 to 25 s and of 9.5 to 3 s | **The promise was lowered, and the product is unchanged.** The last two cases now run their former controls. The first has 2 s more of observation. |
| Four E2B cases assert the behavior that they reported as a bug | Limits. Each gained an assertion that nothing is lost or rolled back, but a fix would now fail it. |
| CI runs the lease tests after its concurrent steps, and lowers the priority of the simulations | **Two tests that failed under load no longer get that load**, although [a cause](bugs/slow-lease-tests-under-load.md) has been fixed since. `.ci/cpu-load` still runs them beside busy loops. |
| `.ci/cases` omits the expected failures | They could not fail CI. The one that remains is now run only by hand. |
| `failed_writeback_ends_eager_guest_without_file_attributes` passes if the host refuses the guest | That refusal is the fix, and its message is checked. No guest runs in that case any more. |
| Three tests of an idle timeout wait for the archive | A documented loss of the last update, which one test asserts |
| The leader no longer adds the tombstones that 9804ebf omitted, and that test is gone | The mechanism is gone. Ported to the importer, the test finds the session `snapshot_corrupt` instead of `deleted`; no data is served. |
| The simulated operator abandons a timeline if `open` misses a snapshot and any manifest was ever damaged | Too broad: it hides a wrong refusal in those seeds. Other seeds and the directed tests still fail for one. |
| A recovery in `swarm` has no copied bucket if a majority of replicas can use the wrong store | That combination left the sweep, because the monitor knows only one true store. Its scripted test moves all nodes together. The case `recovery_in_copy_records_foreign_upload` leaves the hosts on the original, without further faults. |
| `destroyed_during_upload` takes each PUT for a capture at or below the latest saved one as a repair | Too broad: it also exempts the upload of a replaced VM, once its successor has saved |
| `chaos` migrates sessions | Its seeds have another workload, including 814 of the starved cluster. Even seeds keep the drain through the store. |
| The process tests and the cases set `--evict-on-drain` | They are as strict as before, but **the default drain is tested only by the migration tests, odd seeds of `chaos` and `swarm`**. `SANDPLANE_EVICT_ON_DRAIN=false` selects it for the cases. |
| `fine_pages_agree_with_real_pages_on_stable_and_changing_working_sets` has 24 hosts and VMs of 192 MiB, because pins removed its faults | **The workload was chosen among five, of which two missed the tolerance of 20%**, with 21 and 23%. The former workload runs again with that tolerance, but without the check for enough faults. Agreement on resumes that fault is shown for the chosen workload only. |
| `swarm` seeds with tenants, a fifth, have no capacity pressure | No seed combines the two |
| The simulated operator creates missing tenants after a recovery without `has_whole_history` | Right for an import, as the manual requires. **Too broad: that flag stays false, so a later replay in the same run can lose a tenant unnoticed,** as can a replay that wrongly reports a gap. Any other replay still fails if the family's tenant cannot resume. No simulated recovery compares tenants, quotas or keys; the history check with tenants uses them across replays. Narrowed as the review proposed: only a round that imports creates tenants, and every other must restore their names and quotas. |
| A scaled cache is larger by the page hashes of its pack indexes | The model was wrong, and caches now have their stated size. Scenarios have less cache pressure than when their bounds were set. The cap of `hosts-return-empty` fell from 4 to 1 s. |
| The new test of a faulty peer opens another guest handle after each move | Its assertions on the peer are the same. It no longer covers a handle that is bound to a paused or killed host. |
| Every tenth seed of `swarm` recovers instead of settling | A sweep has a tenth fewer checks of the settling bound and of leaks |

### As strict, or the mechanism is gone

| Change | Verdict |
|---|---|
| `unbound_vm_can_run` is suspended for a session without consent while the former leases last | Required: a given-up host can still run its VM. `superseded_vm_can_run` stays on, and the sweep requires that the period ends. Only the importer has a planted bug for that wait. |
| Keys under `archive/` may be deleted, and overwritten on a store without the condition | `archive_not_replayable` compares the replay every 2 s, in `swarm` only. It checks the commands, and only a recovery checks a base's contents. |
| Objects of templates may be deleted, and a lender's objects are no leak | Replaced by `template_object_deleted` and `shared_object_deleted`, which use the monitor's own restores |
| `needless_loss` excuses a VM with a lost page whose newer manifest is only in the wrong store | A true loss, and narrowly matched |
| `good_copy_not_saved` dates a deferred drain at its VM's return; `collected_before_archive` compares the hash | Both were false alarms. The first follows the host's restart of its read-back. |
| The hint tests, `r14_log_check_ignores_silent_hosts`, `r14_rollback_skips_unrecorded_capture`, the move record's test, two Python cases | The start, rollback and record hints and the move record are no longer written. The importer's search for captures keeps three tests. |
| Two planted halves of `r14_resume_precedes_log_check`; `r14_discarded_capture_returns` only after an import | The orderings keep their assertions, and each bug is still caught once |
| Store outages that spare `archive/` or hit only the host; waits for the archive in setups; the upgrade tests' `suspect_timeout`; the 24 sweeps before a second upload is collected | Setups that the new waits require, with the same assertions. Whole outages remain in `swarm` and `archive_waits.rs`. |
| The tests of the hosts' store confirmation run on the importer; a written marker became `--abandon-timeline` | The same assertions |
| The expected-failure seed of `good_copy_not_saved` was removed | Two directed tests replace it |
| Two tests of FUSE were removed, and the lazy variant of a failed disk request blocks in the supervisor | The mechanism is gone, and the final assertion is the same |
| The heartbeat test ends its partition at every phase | Changed after its planted half found nothing; the same assertions, on more phases |
| `served_session_lost` ignores the inherited snapshot of a session whose create has not ended | A false alarm: no create is acknowledged before its first activation. A fork has `was_activated` from its start, and a session whose VM ran still counts. |
| The other ported cases | Those of the store search delete the archive and keep their assertions. Those of a lost log accepted an alarm or a refusal, and now require the data. Those of a move keep their assertions without a seal. |
| `.ci/qemu` skips the lazy tests without `/dev/userfaultfd` instead of without FUSE; `.ci/readme` runs simulations at nice 15 | The same tests and commands |
| `unstarted_guest_saves_unloadable_snapshot` no longer waits for the writeback of a FUSE file | The mechanism is gone. It now checks each of five rounds instead of the last one. |
| `max_unsaved_age_exceeded` counts from the first unsaved write instead of the checkpoint's reply | That is the promise, and the tolerance is 5 ms |
| The simulated operator imports if no segment exists, and repeats a stale consent once | `archive_not_replayable` still fails for lost segments, and the importer's checks apply |
| `good_copy_not_saved` accepts a damaged pack that its host has pinned | The promise changed (R30). The monitor compares the durable file with the pack, and `pin_released_early` and `drained_with_only_copy` follow it. |
| A migration's destination is exempt from the comparison with the saved snapshot | `migrated_contents_differ` compares it with its source, and the source's held pages are checked as for an eviction |
| `unrequested_rollback` accepts the automatic policy with the loss's epoch; `evicted_while_in_use` uses an early eviction's own threshold | The new promises. The first now also covers dead sessions. |
| The import's test of a given-up VM expects the checkpoint; three cases have `--read-back`; `idle-wave` has no `known_max` on evictions; a return during a drain has 200 ms | Stricter |
| `hosts-return-empty` polls its drain once, and has no minimum for its wave | The minimum only kept the first of two polls from ending the drain. The faults and the other bounds are the same. |
| The timed resume of a drain is now the second; a test of 1,000 forks models only the one that it reads; the test of unchanged pages lost its `should_panic` | The same assertions, or more |
| The process test of capacity pressure accepts either victim | `orderings/pressure.rs` asserts the order |
| The lease tests' proxies have their own threads; `dev_omits_unsaved_sessions` creates concurrently; three assertions accept any timer of a running VM; clean restarts and five replicas in the sweeps | Setups and further faults, with the same checks |
| `restore_forgets_template` no longer expects the refusal of a second build | Rebuilds are allowed. It checks that the session keeps its image. |
| The search for planted bugs spreads each bug's seeds over all cores | The same bounds, expected check and run without the bug. Seeds start in order and all started ones finish, so it finds the same first seed. |
| `reboot_with_blocked_disk_read_hangs` has `--no-peer-reads` and `--read-back` | A peer or a pin would supply the damaged page. The case still asserts that the read blocks, and its checks are the same. |
| `rewritten_file_grows_snapshot` has no `--control`; `agents_resume_replaces_saved_sandbox` passes its paths to its virtual environment; the test of a faulty peer reads metrics with their token | The same limit and assertions |
| `DELETE /templates/base` expects 403 instead of 501 | The route now exists. The refusal and its message are still checked. |
| The late checkpoint in the history's checker, `rollback_to_damaged_snapshot`, the rollback's wait for its activation, the restore sweep in two forms | Stricter |

### The restart of a lease's timer during a renewal

This [product change](bugs/stalled-renewal-expires-lease.md) was judged by reading.

| Question | Verdict |
|---|---|
| Can it hasten an expiry? | No. `started_at` only advances, the new deadline is one more term of a maximum, and `is_expiry_proposed` stays set. |
| Can a refused renewal postpone an expiry for ever? | No. `find_sender` rejects unsupported rules, a replaced incarnation and a recovery that admits no hosts before the timer restarts. A stale generation is read again on the retry. No test asserts that these two sets of conditions match. |
| Can a host without a grant keep its lease? | Only while renewals cannot commit, its heartbeats arrive and it receives replies, as R21 requires. A host without replies is denied, which restarts no timer. |
| What remains? | An expiry that was proposed before the heartbeat can still commit, and a new leader counts from the recorded silence. |

## The 23 tests that were loosened before release 9804ebf

A model that wrote none of the code compared each former test with the code of d696891, and ran those under [Runs of this review](#runs-of-this-review).
Another model that wrote none of the code judged B3, B14 and the [later changes](#changes-after-d696891) by reading, and ran nothing.
A third judged B14 again after 4b927dc, and the changes from e23ed76 on, also by reading.
A model that wrote none of the code judged the start of B14 after 4cf9ad4f, by reading and with one run of `chaos`.
A cap is a `known_max`, above which the run fails. Each expected failure is in the README's [known issues](../README.md#unmet-bounds).
This section supersedes the older ones below where they differ.

### Not restored

None. The last was the start of B14, whose row below states what its expected failure can still hide.

### Restored, replaced or expected to fail

| # | Test | Former | Present | Verdict |
|---|---|---|---|---|
| B1 | `heartbeat-partition-store` | 80 blocked and 90 missed requests; reduced, 12 and 14 | The same, with caps of 120 and 220; reduced, 30 and 40 | Expected failure. 2 of 6 reduced seeds need a cap. |
| B2 | Settling bound of a scenario | Fixed by the pending bytes | Later uploads still extend it, but each session also has a fixed limit on the time in which its own upload does not advance | Replaced by one as strict for a stuck session, whose limit is at most the former bound. For an upload that advances on a saturated store the former test was wrong; that wait is limited by counts of PUTs, not by a time. |
| B3 | Settling bound of `swarm` | No allowance | Only a session whose VM lacks pages of a snapshot that stays damaged [gets one](settling-bound.md#the-allowance-for-lasting-damage): the time in which its host reads damaged objects, up to a limit that the damaged ranges fix. A dead host's delayed heartbeat restarts the bound. | Replaced by one as strict. Every other session has the former bound. The former check was wrong for damage that lasts and for a heartbeat in flight, since the published bound counts from the end of the last fault; a directed drain exceeds it while it advances. A stuck session with damage is reported 5.4 s late. If its host rereads without end, it is reported only at the limit: 144 s in the test, and 4,800 s with small packs. |
| B4 | `-past-lost-timeout`, reduced | A 25th | The same, with no missed cold resume | Restored |
| B5 | `fleet-roll-full` | 60 min; a tenth; 2,460 missed resumes (reduced, 4) and 87,300 missed requests; drain at 40 s, then 50 s | The same, but 78,000 missed requests, and the drain at 80 s | Restored. The drain's start is replaced by one as strict: at 50 s the upload for comparison has not ended, and a later wave ends closer to the audit. |
| B6 | `fleet-roll-congested` | 11,100 missed resumes; 810 cold ones; a wave of 3,520 s | The same, with caps of 4,500 and 3,950 s on the last two | The first is restored, and the others are expected failures. The reduced run allows 380 missed cold resumes, about half, as it did before. |
| B7 | `combined` | No missed cold resume; 0.5 s in an interval | The same, with caps of 1 and 0.6 s; reduced, no cap and 1.2 s | Expected failure, except for the reduced bound on misses, which is restored. Of 18 reduced seeds, none missed a cold resume, and the worst interval took 0.65 s. The eased 0.75 s was tried as the cap, and failed 2 of 14 further seeds, with up to 0.93 s. |
| B8 | `host-faults` | 30 missed requests; reduced, 2, and a cold p99 of 0.5 s | The same | Restored |
| B9 | `-store-eager` | 10 missed requests | The same, with a cap of 70 | Expected failure. The cap is above the eased bound of 25, because of the read-back. |
| B10 | `-dead-hosts`, reduced | A 25th | A tenth, with new bounds of 0.5 s in an interval and no missed cold resume | Replaced by one as strict: a 25th rounds 1.2 dead hosts up to 2. At full size one missed cold resume is an expected failure. |
| B11 | `-past-lease`, `-past-lost-timeout` | Missed resumes and requests: 620 + 37,600 and 14,900 + 62,700 | 1,200 + 37,000 and 16,600 + 61,000 | Replaced by one as strict. Misses changed their class, and no sum exceeds the former one, at either size. |
| B12 | CI at 800 hosts | 13 scenarios for their first 30 to 315 s | `.ci/fleet` runs `fleet-roll`, `heartbeat-partition` and `replica-race` to their end, without the bounds on times and missed cold resumes | Restored for these three, which now also reach settling and the audit. The other 14 run only reduced. |
| B13 | The load's deadline | A request is cancelled at its deadline | The same, but after a failed request of its session it has at least 3 s | Replaced by one as strict: a session's first failure has the former deadline, and a late answer is a miss |
| B14 | Settling under CPU load | `chaos --seed 814` at nice 14, with 16 busy loops on 4 cores | The same command and load, in the two cases `load/starved_cluster_*` | The workload is restored, and its history and node exits can fail CI. Settling, readiness and cleanup are an expected failure, which 1 of 9 runs showed, as `nothing_verified`. The cause of the original `not_settled` is inferred. The required case can pass with one verified answer and no audit. For the start, see the next row. |
| B14 | The start of `chaos` under CPU load | Any failure before the first round failed the run, and until 4b927dc also `load/starved_cluster_stays_safe` | Since 4cf9ad4f that case fails for each error of the start without `is not ready after`, which only the launcher's deadline of 120 s prints. After that deadline it starts again, for up to three runs. | Restored for each error but that deadline: an I/O error, a refused template, a node's exit before its readiness, and a failed upload, also by a timeout, fail the case in any of its runs. The deadline is an expected failure: `load/starved_cluster_misses_time_bounds` does not excuse it, and its known issue covers the deadlines of `chaos` without naming the start. **That failure can hide a crash.** Unlike a round, a start that misses the deadline does not check the nodes, so a panic, or an exit after a node's own readiness, is retried with it. With one host paused and a ready replica killed, `chaos` printed only `node host-1 is not ready after 120s`. |
| B14 | `needless_loss` under CPU load | It failed `chaos` at nice 14 beside 16 busy loops | Since 4b927dc it fails the required `load/starved_cluster_stays_safe` in any of its runs, also for a VM that exits without a kill | Restored: [run 10](leases.md#chaos-under-cpu-load) would fail. A run that misses a deadline checks the rule only until then. |
| B15 | Hedging in the process and E2B tests | Off | The client's default | Restored |
| B16 | The restore of a backup | Every VM ends without a repeated delete | The same: `save_all_vms` precedes the final deletes | Restored |
| B17 | Seed bounds of eight planted bugs | 100 to 2,000 | The same for seven; 200 for `r8_compaction_drops_unread_pages` | Seven are restored. The eighth replaced another bug, whose bound was 100, and has a [measured rate](planted-bugs.md#bounds-that-had-been-raised): 100 would miss it once in 100 code changes. |
| B18 | `hosts-return-empty` | Hosts off for 30 s; cold p99 0.5 s | The same workload; 0.35 s, with a cap of 4 s | The workload is restored. The latency is an expected failure: 2.8 s. |
| B19 | `coordinator-faults` | Cold p99 0.5 s | The same, with a cap of 4.5 s | Expected failure: 3.5 to 4.5 s |
| B20 | `host-faults`, reduced | 0.5 s in an interval | The same, with a cap of 10.5 s | Expected failure. That cap is the length of a fault, so it limits no smaller regression. |
| B21 | `idle-wave`, `idle-wave-full`, `fleet-roll-full` | Cold p99 0.19 and 0.21 s; p50 0.13 s | The same, with caps of 0.34, 0.26 and 0.16 s | Expected failure |
| B22 | `outage_recovery_seconds` | Counts every miss | Omits only a miss that was open when an earlier fault of hosts began | Replaced by one as strict: that miss counts in `missed_cold_resumes` |
| B23 | `fleet.rs`, `fleet_scaling.rs`, `io_scheduler.rs` | Returns at 4 s; a tolerance of 20%; 8 page times | The same | Restored |
| B23 | A moved restore | At least 0.15 s | At least 0.125 s, the sum of the two delays that a move needs | Replaced by one as strict: the former minimum refused a correct, faster move |
| B23 | The window's floor | Starts below a window of 1 | Starts at the floor | Replaced by one as strict: the bound is the same, and its planted bug exceeds it |
| B23 | `retries.rs` | 11 spaced requests to one replica in 30 s | 11 to each replica in 60 s | Replaced by one as strict on the spacing. The former rate is gone by design. |
| B23 | `uploads.rs` | Two tests without a cache; 39 requests | One also runs without a cache, as `should_panic`; exactly 41 requests | Expected failure. The second test runs only with a cache, for the same cause. |

### The expected failures

- A cap excuses only its own measurement. Violations of the promises and every other bound still fail the run, and
  `value_above_max_is_reported_up_to_known_max_and_excuses_no_other_bound` checks the latter.
- Most caps on latencies are at most 1.6 times the worst published or measured value, and most caps on misses are 1.2 to 3 times it. Many are above the bounds of
  9804ebf, which is the [cost of the read-back](read-back.md). Those of `combined` were 5 and 9 times the measured 58 and 42 misses, and are now 130 and 90.
- The reduced `heartbeat-partition`, `-one-way`, `-store` and `-store-eager` have caps of 4 missed resumes, and all but `-store` of 14 missed requests. None of 6 seeds needed those.
- A cap that is no longer needed fails nothing. Two `should_panic` tests notice that only for the reduced `heartbeat-partition-store` and `idle-wave`.
- CI checks the full-size bounds only of the three scenarios of B12. For the others, it checks only the reduced bounds.
- The reduced bounds do not hold on every seed. Of seeds 0 to 5 of 11 fault scenarios, three runs fail, and none breaks a promise:
  `coordinator-faults` 4 (cold p99 4.508 s for a cap of 4.5), `-one-way` 5 (0.602 s for 0.6) and `-dead-hosts` 3 (5 missed resumes for 4). CI runs seed 0.

### Other changes of fault tests and checkers

These are the listed commits and all from f29e379 to d696891. Other changes between 9804ebf and f29e379 were not part of this review.

| Commit | Change | Verdict |
|---|---|---|
| 911fda0 | A recovery below 2 s on one seed became 7 of 8 seeds, and 2.2 s on all | As strict: it fails more often than before once over 5% of the seeds exceed 2 s |
| e0e15ab | Former bounds, with caps | See above. It also raised the cap of `fleet-roll`'s first minute from 40 to 65 s, for a measured 41, and added caps to bounds that had none: **looser, as a recorded cost**. |
| eb2b9e8 | The drain of `hosts-return-empty` may take 110 to 220 s in place of 120 to 180 | Widened after a failure, but only a precondition. The fault and the returns keep their former distances from the poll that sees the drain's end. |
| f85cc52 | The drain case requires that its resume waits | Stricter |
| c4d60c3 | A monitoring test waits 3 s before it expects a healthy store | As strict: it now first requires the fault, which a periodic check clears |
| 5777e14, 80c8fc9 | New tests only | No existing check changed |
| 4f2cae0, 234f8f4, 706791d, 7b03820 | An empty watch and a truncated history fail; a killed VM and a restore excuse fewer losses | Stricter |
| 14185d5 | Failed PUTs count against a session's settling clock | Stricter. Before it, PUTs that failed without end stopped the clock of B2. |
| 28f724a | A wrong store may receive only challenges, from exactly the expected replicas | Stricter |
| 867cdb3 | The monitor checks a host's VMs at a grant after a lapse | Stricter. `swarm` had stopped catching `r10_grant_unfreezes_all_vms`. |
| bcb4cb0 | A capture that fails to open also excuses an unsavable VM; a case requires `vm_unsavable` | The case is stricter. The monitor is looser, as the new behavior requires: one failure suffices, as it did for a read, and only a directed test requires that failures persist. |
| bcb4cb0 | `fail_captures` supplies a verdict if one is pending | As strict: the later assertions are unchanged, and a new test requires that verification |
| e0dca48, 839c1c4, a2868ff, e56c58f, b1ec061 | New tests and variants; the existing ones keep their steps | As strict |
| 2515e64 | Two cases of a restore get a host that can confirm the store: a second host, or access to the marker | Their workloads changed, as the new refusal requires, and their assertions did not. Neither covers a restore without such a host any more. |
| 5fb863a | The health check of an unreachable sandbox may give 503 in place of 502 | As strict: 502 now fails |

### Changes after d696891

These are 2515e64 again, and all commits from d696891 to af0627a.
Of the later ones, only e23ed76, 7da6199, 6da0f0f, 4587de4, b8f187b, 2253564, fbb071d, 4b927dc, 65a1daa, 553c5725, 4cf9ad4f, 850ed90c, fa1c0af6,
8adc92e, 25a51a7, 5bf075b, 668f3930, 8a62ccdd, those after bfd9cb08 up to c97bc77b, 270b1e8a, e2117a1a, 0d4decd0, f8aca5b2, 47f870a2, bfc8c130,
590dab2e, 42f7dba6, ecb75daf, 06e9d57c, ba4a3907, 5bb5dcdd, 623d9606 and bc40b072 were read.

| Commit | Change | Verdict |
|---|---|---|
| 2515e64 | The host of `recovery/restore_reuses_number_of_interrupted_eviction` can read the marker during the recovery | It still tests its bug, by reading: the marker has no part in the numbers of evictions, the proxy holds every other request, and the case still asserts that the later eviction stores nothing. No run of the changed case without the fix is recorded. CI runs only `restore_repeats_no_eviction_number`. |
| 27cc926 | `swarm` kills a VM of another cluster that is the last VM of a draining host | Looser, as the new behavior requires: such a VM now blocks a drain. The bound is the same, and the cluster's own VMs must end first. Only the process tests require that the drain waits. |
| 61e449a | The history checker tries every consistent fork of a rollback, and keeps a delete that overlaps a restore | Looser only for records that a correct run produces: one sequence of forks must still explain all reads, and a search that reaches its limit is a violation. Stricter on forks below the saved writes, and on faults without an effect. **Earlier runs of this load never killed or stopped a VM.** |
| e89b093, eb8e283 | `e2b/port_proxy_leaks_chunk_framing` lost its body that is chunked twice, and got it back with a fix | Weakened, and restored |
| de39f3c | The allowance of B3 | Stricter. Its sweep found the two violations of the next rows. |
| bfe0381 | A late packet in flight on a host's stream explains one more heartbeat interval for each replica, and at most two more | Looser after a failed seed, but the former check was wrong: it ended the fault before its packets arrived. Alone and at equal clock rates this explains no expiry, which a test shows. Beside another fault it also lengthens the renewal after that fault, as a replica's fault already did. |
| af0627a | The check of a rewrite omits a capture that a late search records | As strict on what is lost. Such a capture is no rewrite, and it is omitted only while it keeps its parent's mark, so the next snapshot is checked. The product's bug was fixed too. In a run by the model that changed it, the seed fails the new check without that fix. |
| f10abcb, 80016cf | Synthetic hosts answer a new request; a test's steps moved into a function | As strict |
| e23ed76 | `starting_vm_that_has_run_is_not_replaced` has another variant; `recovery/upgrade_skips_restore_check` is a new expected failure | Stricter: the former variants keep their steps, and no existing case became an expected failure |
| 7da6199 | `template_is_registered_on_a_slow_store` sets its latency with a shared function | As strict |
| 4587de4 | The test of the unsaved age has two more restarts, with steps of the wall clock; `does_replaced_vm_answer` has two more variants | Stricter: the first three restarts, the bound and the former variants are unchanged |
| 2253564 | `operator/roll_stops_at_replica_without_host_route` also verifies behind a 502 and a held connection | Stricter: the closed connection is still verified, and the rolls still run with it |
| 4b927dc | `load/starved_cluster_stays_safe` fails for `needless_loss`, and retries a failed start | Stricter on losses, which restores that rule of B14. **Looser on the start, after a failed run**, so not as strict as a whole. A missed deadline of the start joins the expected failure of readiness, although `load/starved_cluster_misses_time_bounds` reports it as `could not start`. Its other errors were retried too, until 4cf9ad4f. |
| 65a1daa8 | `store_that_has_only_the_marker_of_a_release_is_not_adopted` starts no host instead of two | As strict on adoption, and looser on hosts; judged by a model that wrote none of it. Its store, its wait for each replica's refusal and its assertions are the same. Its start no longer requires that two hosts become ready beside a refused store. For host-1, which has the starting VM, that was the exemption which the fix removes. For host-2 the fix did not require the omission, and the test no longer shows that it registers, or that the refusal holds beside a running agent. Both held in 2 runs of a script on real processes, which CI does not run. |
| 553c5725 | `mutated_messages_are_decoded_in_bounded_memory` sets the new field of `QueryFloor` | As strict: the same messages and bound, with one more field to mutate |
| 4cf9ad4f | `load/starved_cluster_stays_safe` retries a start only after `is not ready after` | Stricter: see the start of B14. The workload, the seed and the other checks are unchanged. |
| 850ed90c, fa1c0af6 | New tests; `recovery/second_restore_prefers_abandoned_vm_without_hint` is a new expected failure, with a known issue | No existing test changed, and no existing case became an expected failure |
| 8adc92ed | `retry_shell` also repeats a request whose response's body is cut | Looser on one point, where the former check was wrong; judged by reading, by a model that wrote none of it. `docs/sandboxes.md` says that a suspension cuts open requests, and the helper already repeated a cut before the header. A cut body with another cause now passes too, in this one test. The timeout, the delays, the check of the status, the exact count of suspensions and the expected output are the same. |
| 25a51a7a | `discard_zeroes_exactly_its_sectors` expects that an eager guest's discard zeroes only its whole pages | As exact, for a weaker behavior; judged by a model that wrote none of it. It still compares every byte, with the same ranges. The lazy variant and BLKZEROOUT are unchanged. Two of the five eager discards must now change nothing, and no document promises zeros after a discard. Until 8a62ccdd the expectation was wrong if `TMPDIR` was on overlayfs or Btrfs: it depended on `is_direct_mode_expected`, but the synchronous mode aligns too. There the test's guest script reported three ranges for a correct product, in one run on each. |
| 5bf075b0 | The steps of `store_that_has_only_the_marker_of_a_release_is_not_adopted` moved into a function, which a new test calls with two hosts | Stricter; judged by reading, by a model that wrote none of it. The former test keeps its stage, its host count and its assertions. The new one requires again that two hosts become ready and that the refusal holds beside them, which 65a1daa8 had dropped. Neither shows that a host registers while another host of the same cluster is refused. |
| 668f3930 | `resumes_that_wait_for_a_drain_delay_no_other_resume` measures a second resume 8 s after the first, and returns the longer time | Stricter on the product; judged by reading, by a model that wrote none of it. The seed, the waiter counts, the first delay and both bounds are the same, and now two resumes must take under 0.2 s. Its check of the planted bug is easier to meet, after a failed run: either resume may exceed 1 s. That check still shows that the test detects the bug, because the product's bound applies to the same maximum. The setup has one more session, so the schedule differs from the former one. The 30 seeds that were run with the change were not repeated. |
| 8a62ccdd | Outside ext4 and XFS, the eager `discard_zeroes_exactly_its_sectors` accepts discards that are all aligned to pages, or all exact | As strict on ext4 and XFS, and for the lazy variant and BLKZEROOUT; judged by reading, by a model that wrote none of it. Elsewhere it corrects the expectation of 25a51a7a, and one run must still match in every byte. **There it is looser than necessary:** it does not determine the write mode, so a synchronous mode without alignment passes, and the second run discards every mismatch of the first. `eager_guest_leaves_no_dirty_page_after_zeroing_part_of_one` skips those file systems, so CI now requires `disk/partial_page_zeroing_is_lost`, on Btrfs, as that model proposed. |
| c97bc77b | `unhealthy_last_host_is_avoided_until_it_recovers_or_restarts` uses `driver_stalled` in place of `store_unreachable` | As strict; judged by reading, by a model that wrote none of it. Its three rows and expected hosts are the same, and this placement treats every unhealthy value alike. The former row for a restart required the bug. `registration_keeps_a_store_or_disk_fault_until_the_host_is_healthy` now requires the opposite, and the reset under version 3. |
| c97bc77b | `retry_of_an_abandoned_rollback_prefers_the_host_that_completed_its_restore` drops the row in which a `restore_failed` host loses to the healthy one that failed, and adds two in which a `disk_full` or `write_denied` host wins | **Not as strict**; judged by reading, by a model that wrote none of it. The new rows are exact, but the dropped one checked that a retry prefers a healthy host, and nothing replaces it. It was wrong only if the failed host's fault lasts, which the fixture does not state. If that fault has ended, the new rows require [a regression](bugs/rollback-retry-prefers-unhealthy-host.md), shown on real processes. Also, `failed_hosts` alone now selects `c` in every unpinned row, so the test no longer depends on `rollback_retry_host` or its health filter. Both need rows with an untried healthy host. |
| 630ddbfb to d4a0445c | New tests and required cases; the simulator's preload and agent start follow changed signatures | No existing check changed, and no case became an expected failure |
| e2117a1a | The checker gives an acknowledged write that overlaps a rollback only its reported `write_sequence` | Stricter; judged by a model that wrote none of it, by reading and with `sandplane check` of both versions. It only removes candidate states, and changes no limit, load or existing test. Of 2,000 generated correct histories it rejects none for its contents; 347 exceed the limit on states, against 509 before. Of 2,000 with a random mutation, not all observable, it reports the same 566 wrong answers and 35 more, and accepts 142 on which the former version exceeded the limit. **An older gap remains:** such a write is checked only if a later answer leaves a gap at its sequence. Both versions accept its loss without a rollback, and a second write with its sequence. |
| 0d4decd0 | `retry_of_an_abandoned_rollback_prefers_the_host_that_completed_its_restore` has six more rows and two more assertions | Stricter; judged by reading, by a model that wrote none of it. The four former rows are unchanged. The `restore_failed` row and those with an untried host answer both objections to c97bc77b. The `disk_full` and `write_denied` rows of c97bc77b still require [a wrong placement](bugs/rollback-retry-avoids-recovered-host.md) if the failed host has recovered. |
| 0d4decd0 | `retries_of_a_resume_cycle_through_the_hosts_that_can_save` requires that a `disk_full` host is never tried beside four healthy ones that fail, and has two rows without a healthy host | **Not as strict**; judged by a model that wrote none of it, by reading and on real processes. The former row was not wrong: the fixture's healthy hosts fail in all four requests, and it required only that any retry within a pair reach the fifth host. The reversed row requires an open bug, and the new rows do not cover mixed health. The former check survives, for a rollback, as the expected failure `data/faulty_hosts_precede_low_space_host`, which passes on c97bc77b. The journal records that cost, but [three healthy hosts suffice](bugs/retries-repeat-failed-unhealthy-host.md). **Since restored** with the fix of that bug: the test has its three former rows and the two new ones, and the case passes. |
| 270b1e8a | `expired_host_delays_the_save_of_a_surviving_vm_by_the_suspect_timeout` replaces `surviving_vm_is_saved_without_a_client_once_no_host_is_expired` | As strict on the changed wait, but it dropped the check that the wait ends once no host is expired; judged by reading, by a model that wrote none of it. That check is back under its former name, as that model proposed. |
| 29ce3203 | `check` counts an ambiguous answer with its lowest possible `rollback_count` | Stricter overall, but **not on every history**; judged by reading, by a model that wrote none of it. Such an answer can create a saved position at a higher count, and `mark_saved` then discards a checkpoint that completes late at a lower one, which hides its `saved_write_lost`. Unambiguous answers had that gap before. Closed since: `mark_saved` keeps the highest `write_sequence` for each count, and also checks the rollbacks that were replayed before the checkpoint completed (`checkpoint_that_completes_after_one_of_a_later_rollback_saves_its_writes`). |
| Not kept | `load/starved_cluster_stays_safe` would have accepted a client's timeout during the start, which failed it once at a load average of 270 | Less strict, judged a model that wrote none of it: a node's crash could show as that timeout. The case is unchanged. |
| 46626acb, cf048861 | `e2b/memory_pressure_kills_agent` has no timeout of 40 s on its command, and runs on one core | As strict for its bug; judged by a model that wrote none of it. The workload and the checks are unchanged. With the agent of 9804ebf (dynamically linked, under the init and the host of cf048861) the kernel kills the agent, and the case fails in 3 of 3 runs. It also fails in one run with the present agent's `oom_score_adj` reset to 0. cf048861 passes 2 of 2. It no longer notices a stall of over 40 s that ends within the case's 180 s, which was a setup error and no check. |
| f8aca5b2 | `list_omits_session` excuses a deleted record after its retention, if a fault overlaps; `falsify_history.py` omits only an idle session | As strict for every session that is not deleted, and within the retention; judged by a model that wrote none of it. The former rule was wrong after it. **There it is looser than necessary:** any fault but `damage_cache` excuses the omission, and nothing requires the default counters of a record that was added again. A record whose only fault is a replica's kill 12 hours before the list now passes, and the former rule rejected it. The mutation no longer tries the other states. All 15 mutations are detected in one new record. |
| 47f870a2 | `recovery/second_restore_prefers_abandoned_vm` holds the upload until the rollback instead of for 8 s, and asserts which VM was saved; `HostSupervisor` takes `excluded` at its start; two Rust fixtures set the new field | Stricter; judged by a model that wrote none of it. The case can no longer pass without its trigger. With `--no-hint` it fails on cf048861 and passes on 6bef542a, so it is rightly no expected failure. `core/restart_revives_discarded_writes` only loses a race in its setup. The fixtures keep their checks, but the mutated messages start from `rollback_hint: None`. |
| bfc8c130 | Three new tests and a new required case | No existing check changed; judged by a model that wrote none of it. The case fails on cf048861 and passes on 6bef542a. |
| 8178c414 | `retries_of_a_resume_cycle_through_the_hosts_that_can_save` requires again that retries reach a `disk_full` host; its loop body is a function | As strict as before 0d4decd0, and it keeps that commit's two rows; judged by reading, by a model that wrote none of it. The function has the same steps. A new test requires that healthy hosts take the first three placements. |
| 8178c414 | In two rows of `retry_of_an_abandoned_rollback_prefers_the_host_that_completed_its_restore` the healthy host reports another damaged read first | As strict on placement; judged by reading, by a model that wrote none of it. No row or assertion is gone, the same request must complete on the retry host, and a new test covers its first placement. **These rows now require [an open bug](bugs/rollback-retry-ignores-damaged-read.md):** the rollback must complete after a damaged read that no verdict has refuted. |
| ec32c187 | `store_unreported_snapshot` blocks a host's reports only at a PUT below `/sessions/` | As strict; judged by reading, by a model that wrote none of it. It still requires `snapshot.json` and the state `evicting`, with the same timeouts. With it, `disk/full_disk_erases_stored_snapshot_record` fails on cf048861 and passes on 6bef542a. |
| 0caf642d | `roll_fleet` passes `--only` if an agent is stopped; `e2b/javascript_reports_not_found_behind_nginx` uses the manual's settings | The assertions are the same, but the triggers are gone; judged by reading, by a model that wrote none of it. Both cases now test a corrected procedure, and the programs behave as before. **`roll_fleet` is less strict:** it also omits an agent that has exited unexpectedly, for which the roll failed. The caller now names the lost host, as that model proposed. |
| b1e0d710 | `output_that_a_killed_agent_had_read_is_kept` waits for the end of its pipe with a blocking read | As strict; judged by reading, by a model that wrote none of it. Both lengths and the entry's data are still required. The added read must return no byte, so it cannot hide unread output. |
| d8eb9020 | With `--no-hint`, `core/restart_revives_discarded_writes` lets the hosts write if neither the rollback nor a read is answered | As strict on the data; judged by a model that wrote none of it. The final check is the same, and no replica can store its hint. It fails on 6bef542a and passes on d8eb9020. **It no longer requires an answer to a rollback while no PUT completes**, which is that fix's recorded cost. |
| d8eb9020 | `checkpoint_of_an_accepted_older_vm_survives_a_restore_without_the_record_hint` also removes the host's hint of its first rollback | As strict; judged by reading, by a model that wrote none of it. That object did not exist before, so the restore sees the same store. The hint of the second rollback, which the test is about, stays, and so does every assertion. |
| d8eb9020 | A new field in two fixtures and in the synthetic host; `--unsaved` in `recovery/second_restore_prefers_abandoned_vm` | No existing check changed; judged by reading, by a model that wrote none of it |
| 26301545, 37583fe5, d2495180, 3d4ba473, d6273fba to 2725086d | New tests and required cases | No existing check changed; judged by reading, by a model that wrote none of it |
| 590dab2e | `disk/failed_writeback_ends_eager_guest_on_volatile_overlayfs` is required, and passes if the host refuses the guest and logs why | Looser, as the new behavior requires; judged by a model that wrote none of it. The case no longer reaches its device fault, but a guest that starts there must pass the former checks. The other variants are unchanged, and a new expected failure shows the remaining bug. CI does not require `disk/eager_restore_is_refused_on_volatile_overlayfs`, which checks that the session survives the refusal; it and its control pass on d8eb9020. |
| 42f7dba6, ecb75daf | Two new simulator tests; `records_moves` is off by default | No existing check changed; judged by reading, by a model that wrote none of it. The default keeps a move record from hiding a bug in the hosts' checks. It also leaves one simulator test with records, which omits [a return to the former bucket](bugs/abandoned-move-blocks-restore.md). |
| 06e9d57c | Three cases delete the move record, and two stop the former store during the move; two expected failures end, and one is new | As strict; judged by a model that wrote none of it. The assertions are the same, and the changes keep each trigger. **Five unchanged cases had become less strict,** by reading, because the record alone refuses their restore: `restore_accepts_former_bucket`, `former_bucket_accepts_create_and_delete`, `failing_store_admits_former_bucket`, `acceptance_marker_confirms_former_bucket` and `used_acceptance_confirms_former_bucket`. They now delete it too, and pass on d8eb9020. |
| ba4a3907, bc40b072 | `operator/zeroed_log_position_confirms_former_bucket` is required; it and `operator/trial_acceptance_confirms_former_bucket` delete the move record | As strict; judged by a model that wrote none of it. The record would hide both bugs. The first case fails on 6bef542a and passes on d8eb9020. Neither commit tests an interrupted first write of `log-position`. |
| 5bb5dcdd | Two tests of the late search replace an `assert_no_effect` with checks of the saved snapshot and the VM's intent; one has three more rows | As strict; judged by a model that wrote none of it. The command must now note the capture, and the new assertions still forbid that it records the capture or retires the VM. The new case fails on 6bef542a and passes on d8eb9020. |
| 623d9606 | `search_of_an_unconfirmed_store_supersedes_no_vm` expects the newer VM's adoption before the confirmation, and drops its `AwaitingVm` refusal | As strict; judged by a model that wrote none of it. The dropped assertions required the bug. No VM may be retired before the confirmation, and the same three must be afterwards, now also after the state is encoded and decoded. The new case fails on 6bef542a and passes on d8eb9020. |
| All others | New tests and variants, or no test | No existing check changed |

### Runs of this review

| Code | Run | Result |
|---|---|---|
| f29e379 | 11 reduced fault scenarios, seeds 0 to 5; `combined` up to 17; the 5 waves, seed 0 | The three failures above |
| f29e379 | `combined` at full size, seed 0 | Only expected failures |
| f29e379 | Reduced `fleet-roll-full` with the drain at 50 s, seed 0 | Fails its precondition |
| f29e379 | 906 seeds of `swarm`, with the allowances printed | None settles after the bound without an allowance |
| f29e379 | Seven planted bugs of B17 | Six are caught by seed 79; the search for `r10_grant_unfreezes_all_vms` was stopped without a catch |
| bcb4cb0 and e56c58f | The tests of B2, B16 and B23, and those of the caps | Pass |

The verdicts on B12 to B15, on B22 and on the other full-size bounds rest on the code and the published figures.

## The resume path: 3d6628c to 2b660f3

A model that wrote none of these changes read the diff of every existing test, monitor check, planted bug and scenario
file. It wrote the restorations below, which had no second review. The restored tests pass. It ran no full-size scenario,
so a verdict on a bound rests on the published figures.

### Weaker, and restored

| Change | Restoration |
|---|---|
| The 200-eviction test ran only with `copy_percent: 200` | The stable case uses the default again, and a third case bounds the manifest of a changing set with the default |
| The adoption test loaded `All` in place of `Session` | It checks both |
| The sparse-file test dropped memory | It checks the memfd's size and blocks |
| The delete test searched for disk contents in place of memory | It searches for both |
| The overload test dropped `GET /v1/hosts` | It is refused again |
| A failed leader only had to be replaced, and no longer to stall a resume for 350 ms | Required again for a paused leader. A killed one needs no timeout. |
| The token test lacked two new routes | Added |
| The two long partitions allowed 580 and 1,700 more missed resumes, as reclassified requests, and no fewer missed requests | Those bounds fell by 600 and 1,700, to 6% and 3% above the published figures |

### Weaker, because the product is worse or misses its target

| Change | Verdict |
|---|---|
| `heartbeat-partition-store`: 220 blocked and 280 missed requests in place of 80 and 90; reduced, 30 and 40 in place of 12 and 14 | **A regression that the bound accepts.** Its cause is inferred, not isolated. |
| `hosts-return-empty`, which is new, restarts its hosts at once. They were off for 30 s until it failed. | **The workload was eased.** The first file now misses nothing, but its reduced cold p99 is 2.7 s for a bound of 0.5 (seed 0). No scenario covers that case. |
| `fleet-roll-congested` may last 3,650 s in place of 3,520 | No cause is recorded |
| A VM no longer installs a template that the cache evicts or cannot hold: two tests replaced, one assertion removed | As strict for the new behavior, which depends on the store for longer |
| Unchanged pages are deduplicated only with cached indexes: two tests got a cache, and one counts 40 requests in place of 39 | Changed after they failed. The [cost](upload-path.md) is recorded, and the counts are exact. |
| A changing working set as large as the writes stays in its own packs only with `copy_percent: 200` | Follows from the budget on copies, which has its own test |

### Weaker, with a reason

| Change | Reason |
|---|---|
| Cold p99 of `idle-wave` and `idle-wave-full`: 0.255 and 0.26 s in place of 0.19 and 0.21. Cold p50 of `fleet-roll-full`: 0.16 in place of 0.135. | The model charges installs and connections, and a slower guest |
| `fleet-roll-congested`: 9,500 missed cold resumes in place of 810, and 12,800 missed resumes in place of 11,100. `fleet-roll-full`: 4,950 missed resumes in place of 2,460. | A miss now counts in its own class. With missed requests, the bounds fell by 6% and 8%. |
| At the reduced size, `fleet-roll-full` allows 5.6% more misses in total, and the long partitions 1 to 1.5% | The same reclassification, but the bounds on missed requests were not lowered. For the first, seeds 0 to 3 would allow 5,950 in place of 6,300. |
| In `idle-wave` and `fleet-roll`, `cold_resume` covers three quarters of the sessions | The others have a changing working set, which the detailed run bounds |
| In those two, a session has one work period before its first resume | A real one has too, but it makes that row easier. It had no bound before. |
| The drain of `fleet-roll-full` starts 30 s later, and three store-partition tests start their returns 3 s earlier | Changed after failures of their preconditions: a lone upload, and a VM that is still loading. Both are still asserted. |
| The manifest may have 1,504 more bytes | The access history |
| `retry_after_is_honored_for_each_replica` needs 6 requests to one replica and 21 in all, in place of 11 to one | Sustained 429s delay every replica. The spacing is checked as before. |
| A first resume is predicted to need the last written page, and no longer the last 16 | Reads now predict it. The limit on pages is tighter. |
| Simulated Raft appends are no longer duplicated or reordered singly | They travel on a TCP stream. Host messages keep those faults. |
| Another host's token closes a stream, where it got 403 | The host's own token must succeed on the same call |
| A VM's environment holds `MIMALLOC_ALLOW_THP=0` | The comparison is still exact |

Four new tests were loosened by their authors: a fault may wait for two install chunks in place of one, fine pages may
differ from real ones by 25% in place of 20%, a moved restore may take as little as 0.1 s in place of 0.15, and
`outage_recovery_seconds` omits misses, which have their own bounds. The setup of the window's floor test changed twice, and its
bound did not. The reduced `host-faults` allows 10.5 s in an interval, so only its bound on the whole run is tight.

### As strict or stricter

| Change | Verdict |
|---|---|
| The cold p99 of `combined`, `replica-race`, both uncongested rolls and six partitions, and most of their bounds on misses | Stricter |
| The monitor compares installed pages by runs, reads encoded records, and checks R25 | Stricter |
| `r8_working_set_copies_obsolete_pages` became `r8_compaction_drops_unread_pages` | As strict: the old code is gone, and another bug covers its check. No existing `seed_bound` changed. |
| Fault selectors, ordering scripts, heartbeat and fuzz tests ported to streams; revocation of an open stream | As strict; the last is stricter |
| The hosts' hedging test was deleted with its subject | Replaced by those of the shared module and `host_streams.rs` |
| The count of three hedged requests moved from a resume to a checkpoint | As strict: a resume is now repeated, which has its own test |
| Four bad reads are injected until four were seen; the later format version is 4; a cached fault installs its frame first; truncation at the working set's limit; limits by class; overwritten files; disk charges | As strict |
| Renamed stages and fields, the history's ring, smaller simulated pages, a download limit in the contract stores | As strict |

## After release 0dd6cdd

Several fault tests of that release had been changed after they failed. They were restored, and the fixes
that followed changed others. A model that wrote none of these changes read each of them, and asked whether
the test is as strict as before, or an intended change of behavior requires it. It wrote only the manifest
limit below, which had no second review. The last reviewed commit is e8e60a8.

### Restored

| Test | Verdict |
|---|---|
| `heartbeat-partition-store` | Default restore mode. It exempts only a request that is blocked on a page during its host's outage, and then requires the answer. |
| Scenario profiles and minimums | Restored. The drain of `fleet-roll-full` starts 10 s later, so that the upload for comparison still runs alone. |
| Bounds on misses and cold resumes | Accepted. Large counts are at most 20% above the worst of 9 to 80 seeds. Counts near 0 have more margin, such as 10 for a worst seed of 1. Three divisors were changed after failed runs. One of those runs, with a missed cold resume, was not replayed. |
| Three tests that avoided hedging, both drain workarounds, the QEMU shell loops and capture adapter | Reverted |
| The last write in the first answer, the refusal of an earlier epoch, `r15_full_capture_lacks_pages`, a damaged snapshot in the default mode, background checkpoints in process tests | Restored |
| Manifest size over 200 evictions | Was missing. It now has a limit of 14 KB, for a measured 13.6 KB, and a name that says what it checks. |

### Changed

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

### Runs

| Commit | Run | Result |
|---|---|---|
| f277dde | `swarm` with each of the 20 new planted bugs | Each is caught by its check, by seed 155 |
| f277dde | `.ci/cpu-load` | 22 tests pass |
| f277dde | `.ci/readme`, `.ci/scenarios` and the step runner of `.ci/run`, each with a failing stub | Each fails |
| e8e60a8 | `.ci/scenarios` | All 14 pass |

### Remaining gaps

- CI runs two README commands with an added flag: `cargo test --no-fail-fast` and `examples/e2b/run --test`.
- CI checks no full-size bound. It ran `fleet-roll` at full size until that took 12 minutes, and now runs its
  detailed size.
- The load of `.ci/cpu-load` is lighter than the one that reproduced `needless_loss`. Under a much heavier one,
  [a run](leases.md#chaos-under-cpu-load) still fails with `not_settled`.
- `swarm` never gives a coordinator persistent corrupt reads. The guarantees now assume their absence.
- While a request for a rollback is open, `check` examines the `write_sequence` of a read without a token, but not its contents.

## The last changes after d3c6a4d8

A model that wrote none of these changes read them, and ran nothing. Of `history/faults.py`, `check_guests.py` and the monitor it read only parts, and it did not read most of the other cases' small edits.

| Change | Verdict |
|---|---|
| A pending report is repeated after a reconnection | Safe. It is one more hedge, which selects the current reports and ends with its call. `wait_for_result` keeps its attempts when cancelled, and is polled first. The extra attempt ignores `Fenced`, which the others still return. No test was added. |
| A source whose store may be a copy hands no VM over | **The loss is narrowed, not closed.** An eviction needs a found challenge; a migration needs only the marker and no known miss. A miss is kept in memory for 600 s, and only a report starts a challenge. So a copy with the current marker passes after the agent's start or that timeout, until a challenge is missed. The test first causes a report and waits. The handover should need a found challenge. A refusal is not retried, and the freeze keeps its deadline of 5 s. A store outage causes a refusal only while the marker is unconfirmed. |
| Half of `fine_pages_agree` is an expected failure | The workloads, the seed and the check of cold resumes remain. **Weaker:** the error of changing returns at 48 MiB has no upper bound. |
| 133ceeaf, the checker of families | Stricter: only an exposed session may rewind, and every former rule has a successor. Looser on two points that excuse no rewind: a recovery's step of `rollback_count` needs no consent, and a deleted snapshot may give any status but 200. |
| 1af98b32 | **Looser than its reason.** For about 17 s after a fault that loses a witness, it excuses the errors of every guest, not only of those that were migrating to the lost host. |
| bbe16dc8 | Slightly looser, and required: it also exposes the sessions that were bound to the stopped agent just before the kill |
| 4f35c549, 70fa8a89, 0301b899, 330da9e3 | As strict |
| 3171c8c8 | The same assertions, but no longer with the default pins |
| 1692c5f8 | Slightly looser: a second error code gets the one repeat, which must succeed |
| a96042bd | The concurrent deletes are as strict. **The other setup is weaker:** any pinned byte suffices instead of 48 MiB, so the case can pass with most packs unpinned. |
| Scenarios | No existing bound changed. The new `fleet-roll-migrating` tolerates a drain of 150 s as an expected failure, for a bound of 40 s. |
| The simulated tests of `load` have 32 VMs for each host instead of 16 | The same assertions, with more spare capacity |
