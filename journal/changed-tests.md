# Tests that changed after 0cb8704b

A model that wrote none of the changes checked each modified or deleted line of the tests, checkers and fault generators, and compared each copied case with its original; it ran no test.

| Test | What changed | Why | Verdict |
|---|---|---|---|
| `swarm`: `max_unsaved_age_exceeded`, `migrations_delay_checkpoint` | The clock runs during a migration, and the second rule applies to a first migration too. Both excuse a migration that has met a fault, or an upload of over a quarter of the age. | A due checkpoint interrupts a transfer, unless the store is too slow for it | Not checked independently yet. Stricter, except that the second rule had no such excuse. |
| `swarm`: `expired_under_former_setting` | A former version of the timeout may delete if it equals the confirmed value | An update that changes nothing no longer waits for the archive | Not checked independently yet. The value is still the confirmed one. |
| The import sweep, and three import tests of `recovery/forks.rs` | Half of the seeds, and those tests, first remove the records of names and forks. The other seeds accept the loss of no acknowledged one. A fork that only its record shows needs no `metadata`. | An import now finds them, and those of 0cb8704b still have no record | Not checked independently yet. Stricter: such a fork could be lost altogether. |
| `swarm`: `session_not_expired` | Requires no expiry while no host is `ready` | Seed 117 ended with three lost hosts and a drained one. An expiry then is the bug that `lifecycle/retention_ends_while_no_resume_can_succeed` shows. | Not checked independently yet. Unchanged while any host is `ready`. |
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
| `two_fast_rounds_set_the_baseline` | The slowdown lasts three rounds instead of one, and the size falls to 3.2 instead of 4 | A moderate slowdown must now last | Not yet checked independently. The bounds of `io_scheduler.rs` on a resume's delay are unchanged. |
| `engine/cache.rs` | `list_due_pins` and `scrub_pin` take a `PinSelection` | Changed interface | Not yet checked independently. The assertions are unchanged. |
| `overloaded_or_silent_last_host_is_avoided` | Replaced by `last_host_is_avoided_only_if_it_is_full_or_silent`. Two tests of rollbacks report the restore from the last host. | A session no longer leaves its cache for balance | Not yet checked |
| Three drain tests of `orderings/migrations.rs` | Match `Departing { is_busy: …` without the closing brace | The event has more fields | Not yet checked |
| `shutdown_continues_after_a_restore_has_fenced_the_agent` | Accepts `active` on the other host as well as `idle`, and still verifies the unsaved write | It failed 5 of 18 runs: a shutdown migrates the VM if the other host has registered again first | Not yet checked |
| `fine_pages_agree_with_real_pages_on_a_partly_cached_session` | An ordinary test instead of an expected failure with a ratio of 1.0 to 1.5 | The [ratio is 0.91](bugs/fine-pages-overstate-partly-cached-returns.md#the-medians-agree-again) | Not yet checked. The tolerance of 20%, the workload and the seed are unchanged. |

## After this check

The adoption test again writes memory before its eviction, as the check asked.

`planted_recovery_bugs_are_found` then failed: none of its 400 seeds found `r1_restore_repeats_counters`, which needs a wall clock that is behind the previous import's. Its bound is unchanged.
The odd import seeds without expiry now set all replicas' clocks back by a day before each later import. The test then passed. Another model read both changes, and found them as strict as before.

`packs_that_an_upload_replaces_stay_and_are_evicted_first` asserted that a full cache keeps the previous manifest. It now asserts, as exactly, that this leaves with the replaced packs: a VM's directory has a copy of its base's manifest.

`test_exec_and_shell_pass_input_output_and_exit_codes` expected a terminal for a piped `session shell`, which [truncated long lines](bugs/shell-truncates-long-input-line.md). It now makes that assertion with a terminal as the input, and also checks the piped shell's exact output. No other model has checked this change.

`load_is_not_promoted_during_the_faults_of_a_first_answer` compared downloaded bytes, which changed with the bulk window. Its replacement, `load_is_promoted_after_the_faults_of_a_first_answer_and_during_those_of_a_scan`, counts the promotions themselves.
