# Tests that changed after 0cb8704b

A model that wrote none of the changes checked each modified or deleted line of the tests, checkers and fault generators, and compared each copied case with its original; it ran no test.
Another such model checked the changes from 6fcb6894 to ebf3604e in the same way, and also the promises of the README and `docs/`.

| Test | What changed | Why | Verdict |
|---|---|---|---|
| `swarm`: `max_unsaved_age_exceeded`, `migrations_delay_checkpoint` | The clock runs during a migration, and the second rule applies to a first migration too. Both excuse a migration that has met a fault, or an upload of over a quarter of the age. | A due checkpoint interrupts a transfer, unless the store is too slow for it | The first rule is stricter: it excused every migration. The second covers first migrations too, but is **weaker** for a later one that meets a fault, a rewrite or an upload of over a quarter of the age, although the promise excuses only uploads of over half. To restore: apply the new excuse only to writes that no earlier migration has moved. |
| `swarm`: `expired_under_former_setting` | A former version of the timeout may delete if it equals the confirmed value | An update that changes nothing no longer waits for the archive | **Slightly weaker.** The value must be the confirmed one, and the unused time is checked as before. But any former version with that value passes, also after confirmed changes from A to B to A. To restore: require the version of the last update that changed the value. |
| The import sweep, and three import tests of `recovery/forks.rs` | Half of the seeds, and those tests, first remove the records of names and forks. The other seeds accept the loss of no acknowledged one. A fork that only its record shows needs no `metadata`. | An import now finds them, and those of 0cb8704b still have no record | Stricter: a confirmed name or fork could be lost in every seed. The three tests keep their assertions and their former situation. The sweep has that situation in half as many seeds. The excuse for `metadata` covers only forks that could be lost altogether. |
| `swarm`: `session_not_expired` | Requires no expiry while no host is `ready` | Seed 117 ended with three lost hosts and a drained one. An expiry then is the bug that `lifecycle/retention_ends_while_no_resume_can_succeed` shows. | **Slightly weaker**, as the new rule requires: only runs that end without a `ready` host are exempt. They assert nothing instead, and no count bounds their share. To restore: start a host in those runs, and then require the expiry. |
| `swarm`: damage of pinned packs (new) | Skipped in seeds with `LostPages` | A seed with both failed with `needless_loss` | **Weaker than first written.** `draw_page_losses` already avoided that combination, so no earlier coverage is lost. But the failure has no recorded seed or cause, and the comment's reason, that the VM is kept, does not explain a VM that was given up. To restore: trace the seed, fix the system or exempt that exact state, and remove the skip. |
| `swarm`: `unexplained_expiry` under `LaggingReplica` (new) | One follower's delay of 1 to 4 s counts as `SlowReplicas` for the whole phase | The fault tests purges by a lagging replica | **Weaker** in about 8% of the seeds: it explains at least 10 to 40 s of silence, with leases of 1 to 24 s. To restore: count the delay only while a quorum needs that replica. |
| `restarted_agent_adopts_its_vms_and_finishes_their_uploads` | A checkpoint and a new disk write of 3 MiB precede the eviction | An adopted VM is saved at once | **Slightly weaker.** The assertions are the same, but the interrupted upload no longer has written memory pages. To restore: also write memory after the checkpoint. |
| `swarm`: `unexplained_expiry` after an agent's restart | A registration that waits for stalled replicas no longer explains an expiry | The timers now stop then | Stricter |
| `swarm`: the monitor's reading of pins | A pin must be in the durable and the cached file | A release is not synced, so an ended pin counted | Stricter: an ended pin no longer excuses damage. Seed 6012990 was not replayed with it. |
| `swarm`: `rollback_to_damaged_snapshot` | A template's damaged pack is excused only by a pin on the new host, which must then last | Rollbacks now pin those packs | Stricter |
| `swarm`: `migrations_delay_checkpoint` (new) | Applies only under version 6 of the rules | Seed 375 failed before the switch, when no snapshot can be recorded during a migration | As strict for the fixed rules. The bug remains until the switch, as the changelog says. |
| `swarm`: the plan of each seed | An 18th fault sequence, pin faults, and expiring sessions with their capacity | New coverage | As strict. No fault, probability or planted bug's seed limit was removed or relaxed, but a seed's number now gives another run. |
| `an_owner_raises_the_bound_and_turns_it_off` | The bound is 130 s instead of 120 s | A checkpoint starts at half of the age, which would be the test's 60th write | As strict: the loss must still be under 120 writes |
| `max_unsaved_age_leaves_half_for_the_upload_and_never_pauses_after_a_slow_one` (renamed) | Uploads start at 20 s instead of 30 s, without a pause after a slow one | The same policy | Stricter: exact times, each earlier |
| `source_with_a_copy_of_the_bucket_hands_no_vm_over` | Migrates after 0.5 s, without a checkpoint that starts a challenge | An agent now needs a challenge before any handover | Stricter: the refusal must precede the detection |
| `files_of_other_clusters_are_removed` | Replaced by `other_cluster_neither_scrubs_nor_erases_the_files_of_a_session_with_the_same_id` | The removal could erase the only intact copy | As strict, for the opposite behavior. Another cluster's data now stays on the disk. |
| `upload_removes_the_packs_that_it_replaces` | Replaced by `packs_that_an_upload_replaces_stay_and_are_evicted_first` | Only a `ReleasePermit` or a lack of space removes a file | As strict: the former assertions hold under disk pressure |
| `restore_is_cached_only_on_the_host_that_saved_the_snapshot` | Replaced by `restore_downloads_only_what_another_host_has_saved` | Cached packs stay | As strict: the download must be above 0 and below a cold one |
| `static_and_refused_names_are_not_forwarded` | A TCP query gets `NameError` instead of a reset, and an invalid one is reset | The resolver serves TCP | Stricter; still nothing is forwarded |
| `region/recreated_tenant_reads_former_tenant` | Expects 409 for the former name and 404 for its key, and checks isolation with another name | A deleted tenant's name is never used again | As strict, for the new rule |
| The other copied cases | Imports, formatting, docstrings, and one `strict=True` | | As strict |
| `tests/cases/expected-failures.txt` | `consecutive_migrations_prevent_checkpoints` must pass unchanged; `slow_transfer_exceeds_max_unsaved_age` is new | One transfer still delays a checkpoint | Stricter |
| `processes/upgrade.rs` | Compares tenants and snapshots if the release had them, and removes the archived log before an import | The data of 0cb8704b | Stricter. The earlier releases' files are unchanged and have no archived log. |
| `upgrade/generate_fixture.py` | More transitions, a recovery from the archive, and every host's cache is cleared | It follows the latest release | As strict |
| `machines/fixture.rs` | Each command also checks that a reloaded state is equal | Indexes are rebuilt at a load | Stricter |
| Other tests of `engine/cache.rs`, `machines/expiry.rs`, `node_messages.rs`, `process/output.rs`, and the orderings' fixtures | New signatures, fields and visibility | Changed interfaces | As strict |
| `swarm`: the consent to a rollback after an import | Activates a migration's destination that has its last round | An import now keeps that VM | As strict: it needs the client's consent and a restored destination |
| `rewritten_session_gets_its_template_and_platform_from_the_lineage` | Expects the build under its own name, without the template's | An import could tag the wrong build | As strict: an exact comparison |
| `import_prefers_the_checkpoint_of_an_accepted_older_vm_to_a_discarded_one` | Its first steps moved into shared functions | Another test uses them | As strict: the same steps |
| 23 further expected failures | New cases of open bugs | | No passing case became an expected failure |
| `two_fast_rounds_set_the_baseline` | The slowdown lasts three rounds instead of one, and the size falls to 3.2 instead of 4 | A moderate slowdown must now last | As exact, for a **weaker behavior**: a window of 8 yields to a slowdown of two times after three rounds instead of one. It still fails if the fast rounds set no baseline. `run_rounds` now begins with 24 even reads, also for `one_fast_round_does_not_set_the_baseline`, so neither covers a new window. The bounds of `io_scheduler.rs` are unchanged. To restore: also run both without those reads. |
| `engine/cache.rs` | `list_due_pins` and `scrub_pin` take a `PinSelection` | Changed interface | As strict. `false` became `Space`, which omits pins that are due by age; none is that old in the test. |
| `overloaded_or_silent_last_host_is_avoided` | Replaced by `last_host_is_avoided_only_if_it_is_full_or_silent`. Two tests of rollbacks report the restore from the last host. | A session no longer leaves its cache for balance | As strict, for the opposite behavior: exact hosts, and a full host is a new case. The two rollbacks now stay on their host, so those tests no longer cover a repeated rollback on another one. To restore: fill the last host first. |
| Three drain tests of `orderings/migrations.rs` | Match `Departing { is_busy: …` without the closing brace | The event has more fields | As strict: `is_busy` is still matched, and the other fields are new. |
| `shutdown_continues_after_a_restore_has_fenced_the_agent` | Accepts `active` on the other host as well as `idle`, and still verifies the unsaved write | It failed 5 of 18 runs: a shutdown migrates the VM if the other host has registered again first | **Weaker** in the runs that migrate, 5 of 18: they do not check that the shutdown saves the VM. All still check the write and the agent's exit. To restore: set `evict_on_drain = true` and require `idle`, and test the migration separately. |
| `fine_pages_agree_with_real_pages_on_a_partly_cached_session` | An ordinary test instead of an expected failure with a ratio of 1.0 to 1.5 | The [ratio is 0.91](bugs/fine-pages-overstate-partly-cached-returns.md#the-medians-agree-again) | Stricter. The tolerance, the workload and the seed are unchanged. It compares only medians, and the slowest returns still differ. |
| Two tests of resident packs, and one of a drain's scrub, in `engine/cache.rs` | Removed | Their policies were removed | No coverage is lost: the tests and policies were newer than 6fcb6894 |
| `extreme_numbers_do_not_panic` | Varies the commands of eight logs with every kind of command, instead of 18 commands. Over 1,000 variants must be accepted, instead of 100. | A recovery step could panic | Much wider, but **weaker** in three ways. It bypasses `Fixture::apply`, so no state with an extreme number is encoded, loaded and compared. Only the log's later commands follow a variant, where all 18 did. Forks and settings no longer run in a cell. To restore: compare a reloaded state after each accepted variant, then apply the whole log, and begin `record_catalog` and `record_settings` as a cell. |
| `region_beyond_the_limits_is_refused` | Its cell has no session | Its fixture was removed | As strict: the same assertions, of which none concerns a session |
| `a_binding_token_opens_one_session_on_one_host` | Compares claims instead of an epoch | A token names its API key | Stricter: a removed or replaced key id must be refused |
| `swarm`: `saved_object_deleted` | Exempts keys under `catalog/` | The sweep deletes obsolete records | As strict for all former objects. No invariant checks the deletion of a record itself; only a later import or `sweep_leaves_one_record_of_a_name_and_none_of_a_deleted_fork` shows a wrong one. |
| The bounds of `fleet-roll`, `fleet-roll-migrating`, `hosts-return-empty` and `combined` | [Lower caps, and bounds on peer resumes](restored-scenario-bounds.md#lowering-the-caps-of-the-rolls) | | Stricter. The new bound of `combined` is an expected failure, capped at 3.5 s. |
| `overload/large_recovery_never_ends`, `expected-failures.txt`, `required.txt` | A `--full-size` option; 47 expected failures removed, and one added for a new case; six more required cases | Fixed bugs | Stricter. The default run is the same, and no other existing case changed. |
| `workloads/fleet` | A rollback is accepted with `--allow-rollback`, and `first_minute_read_mib` is a field | Cases with a power loss | As strict by default: `wide.toml` and `deep.toml` read as much as before, and a violation now fails the summary |
| The other modified tests and fixtures of the archive, consensus, router, lifecycle, protocol, guest agent, QEMU channel and simulator | Imports, visibility, new fields and shared functions | Changed interfaces | As strict. No planted bug or seed limit was removed or relaxed. |

## After this check

The adoption test again writes memory before its eviction, as the check asked.

`planted_recovery_bugs_are_found` then failed: none of its 400 seeds found `r1_restore_repeats_counters`, which needs a wall clock that is behind the previous import's. Its bound is unchanged.
The odd import seeds without expiry now set all replicas' clocks back by a day before each later import. The test then passed. Another model read both changes, and found them as strict as before.

`packs_that_an_upload_replaces_stay_and_are_evicted_first` asserted that a full cache keeps the previous manifest. It now asserts, as exactly, that this leaves with the replaced packs: a VM's directory has a copy of its base's manifest. Another model found it as strict.

`test_exec_and_shell_pass_input_output_and_exit_codes` expected a terminal for a piped `session shell`, which [truncated long lines](bugs/shell-truncates-long-input-line.md). It now makes that assertion with a terminal as the input, and also checks the piped shell's exact output. Another model found it stricter.

`load_is_not_promoted_during_the_faults_of_a_first_answer` compared downloaded bytes, which changed with the bulk window. Its replacement, `load_is_promoted_after_the_faults_of_a_first_answer_and_during_those_of_a_scan`, counts the promotions themselves.
Another model found it exact about the time of a promotion, but **weaker** about its effect: nothing in it bounds the bytes that compete with a first answer. Both tests are newer than 6fcb6894. To restore: also bound those bytes, with a fixed window.

## Promises that changed after 6fcb6894

No sentence about the loss of saved data or about isolation became weaker. These did:

| Document | Before | Now | To restore |
|---|---|---|---|
| `sandboxes.md`, migration | A long transfer ended, and delayed the checkpoint | It is aborted after eight restarts, and a drain evicts the VM. A restart needs a second free slot. | Keep the destination's pages across a checkpoint |
| `sandboxes.md`, drains | A destination kept an eighth or a quarter free for resumes | A sixteenth while the source's uploads are fast. Unused VMs of other hosts are evicted early, and busy VMs without a destination wait 15 s. | The former reserve, at the cost of evicting busy VMs |
| `storage.md`, unsaved age | A checkpoint did not wait for a stalled cache disk | It waits if that disk has the only intact copy of a page that it must rewrite | Intended: the alternative loses the page, and 6fcb6894 waited too |
| `storage.md`, background I/O | No scrub was documented to precede read-backs, and uploads placed the working set in its own packs | A scrub that is behind precedes them, unless the host is short of slots. The window can fall to 1/64 of a connection. For 30 s after slow PUTs, snapshots take more requests to resume. | Each is a trade for the latency of returns |
| `api.md`, expiry | A drained session expired after another timeout | One that is drained before an upgrade's switch stays until its next resume, which may never come. Nothing expires without the store, a healthy host or, for a timeout, the host's URL. | Start that timeout at the switch, once a pause can be told from a drain |
| `api.md`, limits | A page had `limit` sessions, and no limit on tag changes was stated | A page ends at about 8 MB of policies, which an earlier router mishandles. A request has at most 2,000 tag changes. | Intended bounds; the changelog has the step for pages |
| `configuration.md`, limits | Requests that waited for the store shared the general limit | Beyond their own they get 503, even if committed | Intended: they no longer block resumes |
| `cells.md` | A replay with a gap left a cell open, and a tenant could be created while a later cell was down | API keys get 503 until `cell sync`, and no tenant is created. A tenant with sessions that only a later cell has fails `cell sync`. | Intended: availability is traded for consistency |
| `deploy.md`, `recovery.md` | 0.4 KiB per idle session | 2 KiB with a policy above 512 bytes, and twice the memory in a large recovery | The former figure was not met either |
| `e2b.md`, `configuration.md` | A hold lasted 30 s, and a piped `shell` had a terminal | A resume from a snapshot ends all holds, and a piped `shell` has none | Intended: a gap is still an error, and the changelog has the step for `shell` |

`concepts.md` no longer says that a migration can add to `max_unsaved_age`. Its last round still can, and so can a whole transfer after a slow checkpoint; `storage.md` and `sandboxes.md` say so.

`running-vms.toml` was added with a cache policy that [was then removed](running-vms-in-the-cache.md#decision). Its three bounds on hits and downloads are now expected failures, capped near the measured 43, 29 and 22.1 GB. No other model has checked this change.

`sessions_of_a_lost_zone_continue_after_one_confirmation` failed once at a load of 100, because a write that it expects to lose was saved. The log has three snapshots for one checkpoint, whose first upload took 553 ms: longer than the client's hedge delay.
Its client now has one replica's URL, so that it sends one request. The assertions are unchanged. No other model has checked this change, and other tests that expect a loss may have the same race.

The detailed `fleet-roll` with seed 1 measures a `changing_resume_p50_seconds` of 0.86 for a bound of 0.82. That untraced regression is now an expected failure, capped at 0.9. No other model has checked this change.

## Changes after e7ce248b

A model that wrote none of these changes read each up to 11d01147, and gave the verdicts. It ran no test. No workload, scenario bound, seed limit or required case changed, and no passing case became an expected failure.

| Test | Change | Reason | Strictness |
|---|---|---|---|
| `swarm`: `not_recovered` | Its deadline grows by three listings of the archive, at twice the store's median latency for each page | [Slow pages](bugs/swarm-seeds-of-the-final-code.md) exceeded it | **Weaker**, about time only. Imports and replays that list less get that time too, and no bound of the manual has this term. To restore: list the archive once or concurrently, and remove `estimate_listing_time`. |
| `swarm`: `unbound_vm_can_run` | Until the former leases end, a VM may run while its session requires a rollback or is dead, unless it is deleted | [The same sweep](bugs/swarm-seeds-of-the-final-code.md) | **Weaker** in that period, for every such session and not only those that the replay gave up. `superseded_vm_can_run` and `ran_before_activation` still apply, so it excuses no second VM. To restore: exempt only the VM that ran when the replay was checked. |
| `swarm`: `answered_writes_not_saved` | A recovery keeps the activated VM that wrote the recovered snapshot, although it never ran | The same sweep | As strict: the rollback's consent was checked at that activation |
| `swarm`: `session_not_expired` | A session whose retention [follows a recounted timeout](bugs/capacity-pressure-starts-retention.md) has 16 s more, the longest such timeout | Its retention now starts that much later | **Weaker** only about a late deletion. The product's own `has_running_timeout` selects those sessions, so a wrong flag also gets the 16 s. To restore: select them from the monitor's events, and add each one's own timeout. |
| `swarm`: `expired_before_retention` and `expired_while_in_use` | A checkpoint is a use, and after capacity pressure the retention follows a timeout | New rules of expiry | Stricter. Only scripted tests check that delay after a drain. |
| `swarm`: `good_copy_not_saved` and `damage_not_reported`, for a recorded rewrite | Of a [rewrite in parts](bugs/rewrite-exceeds-max-unsaved-age.md), only the last part must hold all pages, and it may inherit inverted bytes in the packs of earlier parts | R22 now allows several snapshots | **Weaker for such rewrites only**; the VMs of `swarm` are too small for one. The second exemption excuses a real fault: a snapshot is recorded as `intact` although it needs a damaged pack. The checks of an eviction and a rollback are unchanged. To restore: let the last part read the earlier packs, and remove that exemption. |
| The same, for an unreported snapshot | Its record is exempt if it keeps the mark `suspect` or `corrupt`, as that of a late search is | A new command | As strict for all former commands |
| `swarm`: `object_overwritten` | Exempts the hint of an unreported snapshot | A repeated hint has another time | As strict for all former objects. It does not check that only the time and the reboot count differ. |
| `swarm`: `max_unsaved_age_exceeded` | An open unreported capture counts as a checkpoint, not as a migration's round. Two rules for partitions are new. | Unreported snapshots | Stricter. `unreported_snapshot_ignored` is off for the rest of a run after any damaged read, and for a session after any damage to it. |
| The fixture of `router/tests/region` | Its host confirms the bucket of each import | An import now accepts no key before that | The same assertions in an **easier setup**: the existing tests no longer run with an unconfirmed bucket. `cell_whose_bucket_is_unconfirmed_confirms_no_key` covers that state. |
| `overview_reports_a_dead_host_until_it_is_drained` | Expects `no_ready_host` while its only host is drained, and no problem after an undrain | It expected no problem, which was [the bug](bugs/dashboard-hides-missing-capacity.md) | Stricter |
| `unreachable_host_url_does_not_count_toward_a_timeout` | Also runs with a retention and two hosts | | Stricter: both former runs are unchanged |
| `every_command.rs`, `a_binding_token_opens_one_session_on_one_host`, `fleet.rs`, `overview_names_the_replica_for_whose_floor_the_others_wait` and `browser.test.js` | More commands and assertions | | Stricter |
| The test of `template/layers.rs`, `machines/fixture.rs` and `lazy/rewrites.rs` | Moved unchanged to `layers/tests.rs`; new fields | Changed interfaces | As strict |
| `data/agent_restart_evicts_only_cached_copy` | Its drain evicts | If the repair ended first, the drain migrated the VM, and the case ended with a setup error | As strict: it has always required `idle` |
| `region/import_blocks_handed_over_id` | Also deletes the cell's records of forks before the import, and asserts that the forks are lost | An import now recovers them, so the creates rightly got 409 | As strict: the same situation, which is that of forks of 0cb8704b, and the same check |
| `history/check_guests.py`, `data/read_back_reads_collected_packs --pins`, and four cases that are expected to fail | [Restored](test-integrity.md#the-14-tests-that-were-weakened-before-release-0cb8704b) | They had been weakened before 0cb8704b | Stricter |
| `core/partition_below_lease_freezes_vms`, `recovery/restore_reverts_uncaptured_idle_timeout`, and three cases of `operator` | New options and docstrings | | As strict: the default runs are the same |
| `core/restart_revives_discarded_writes`, and the two cases of `recovery` that run it | Deletes the hint of an unreported snapshot, if the host has stored one before its crash | The first rollback then rightly kept the write, and the case ended with a setup error: once under load, and in 2 of 2 runs with the crash delayed by 8 s | As strict: the same assertions, and the state of a crash before the hint. No other model has checked this change. |
| `expected-failures.txt` and `run-all` | Four unchanged cases must now pass. The check of the lists also finds asynchronous `should_panic` tests. | Fixed bugs | Stricter |
| `.ci/run` | Keeps the logs, and repeats the end of each failed step | | As strict: the same steps and exit code |
| `the page shows dead hosts, and the sessions that need a rollback` | Its setup reads the incarnation from `fleet hosts` instead of `fleet status` | At a load of 1,000 a host was `store_unreachable`, so `fleet status` rightly exited with 1 | It no longer requires a fleet without problems at its start, only at its end. No other model has checked this change. |
| `e2b/http2_streams_are_independent` | A concurrent command is sent up to three times if the SDK's connection pool cancels it with `ALPN upgraded to HTTP/2` | That failed one run of six. The message comes from the client's pool, when another new connection has negotiated HTTP/2 first. Why the SDK opened new connections was not traced. | Every other error still fails it. No other model has checked this change. |

One test changed after 11d01147. Another model that did not write the change gave this verdict.

| Test | Change | Reason | Strictness |
|---|---|---|---|
| `restore_loses_no_saved_snapshot_and_no_vm` and `import_loses_no_saved_snapshot_and_no_vm` | After their 60 seeds they continue, up to 300, until each coverage point is reached | The import's first 60 seeds no longer reach `fork_snapshot_recovered`; seed 74 does | As strict about violations: the same 60 seeds and each further one must pass, and every point is still required. **Weaker** about how often a point is reached, since its limit is five times as high. Nobody measured whether that point has become rarer. To restore: make more of the import's plans reach it. |

## Promises that changed after e7ce248b

These became weaker. *Stated* marks a limit that the code already had, and the manual had omitted.

| Document | Before | Now | To restore |
|---|---|---|---|
| `architecture.md`, R22; `storage.md`, rewrites | The next snapshot after damage held every page that the VM has | Several `incomplete` parts do. A host's death before the last leaves a snapshot that needs the damaged pack. The last does not read the earlier ones. | Intended, except for that read: writes are now saved meanwhile |
| `concepts.md`, availability; `storage.md` | A rollback during a store outage took effect when the store returned, and started from `saved_snapshot` | It gets 503 and must be repeated, also in a sealed bucket. It can start from a later snapshot. | Intended: it would otherwise lose the unreported snapshots |
| `concepts.md`, `e2b.md` | A sandbox in use was saved within `max_unsaved_age` | Only if an upload takes under half of it, which `storage.md` already said | Throttle the guest's writes |
| `storage.md`, unsaved age | No exception for a VM's disk | *Stated:* a stalled read, an eager guest's stalled write, a rewrite in one upload and a late archive during a rewrite delay saves | Fix the [known issues](../README.md#possible-losses) |
| `api.md`, expiry | Any doubt kept a session | *Stated:* not an outage of a router, adapter or load balancer, the refusals of a cut-off replica, or a refused batch beyond 256 | [Heartbeats of adapters](bugs/paused-adapter-deletes-sandbox.md) |
| `api.md`, expiry | A retention started at `idle`, and a change of its timeout needed no store | It starts up to a timeout later, checkpoints restart it, and an unreachable host URL suspends it. That change gets 503 in a store outage. | Intended: each keeps a session longer |
| `concepts.md`, fault model | Any step of a wall clock; guest requests on a cut-off host | *Stated:* not a step that hides a hypervisor's pause, nor requests for pages from an unreachable store | Not possible on the host alone |
| `recovery.md` | A wrong cluster id did no harm, and an import kept every delete with a 204 | *Stated:* another cell's id replaces that cell. A slow delete or an expiry holds only once it has a tombstone. | Require a flag for a cell's id; answer a delete only after its tombstone |
| `recovery.md` | Keys worked after any recovery, and reads directly after a restart | Some recoveries suspend all keys, an import accepts none before its bucket is confirmed, and reads wait up to 10 s | Intended: they accepted revoked keys |
| `deploy.md`, `e2b.md` | A revocation ended all binding tokens of its key | *Stated:* not those from before the upgrade's switch. A public sandbox's id follows from its `idempotency_key`, and each cell enforces a whole quota. | The options of [the first](bugs/token-from-before-upgrade-outlives-revoked-key.md) and [the second](bugs/idempotency-key-reveals-other-tenant-id.md) |
| `e2b.md` | Without a quorum, any key used the adapter's last binding | Each key needs a quorum once after a migration | Intended: a binding ends with its key |
| `deploy.md`, deleted data | Snapshots were removed in seconds | Unless `collection_lagging` is reported | The store's rate bounds it |
| `architecture.md`, R37 | A guest never reached the cluster's addresses | *Stated:* a new host's for about 15 s, which `sandboxes.md` already said | Let a host serve only once all others know its address |
| `api.md`, `runbook.md`, `sandboxes.md` | None of these limits | *Stated:* the Rust client fails an unknown variant, a history has 100 events, and a shutdown can migrate a VM instead of saving it | [Types with an unknown variant](bugs/open-bugs-of-replies.md); `--evict-on-drain` |
