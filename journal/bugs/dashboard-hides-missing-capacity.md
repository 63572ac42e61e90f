# The dashboard hid a lack of capacity, and showed presumed figures as facts (fixed)

A model that wrote none of the code found these in a browser.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A resume of 65 s was shown as 11 ms | A refusal for capacity started no timer | Every replica applies that refusal, so it starts one for its call's id. Announcing the wait, as for a drain, would add messages during an overload. | `resume_that_waits_for_capacity_is_a_problem_and_is_timed_with_its_wait` |
| No problem while no session could start | Drained hosts counted as live, and nothing counted refusals | `no_ready_host`, and `no_capacity` from those timers. Free slots would be the wrong measure: a full fleet that evicts is healthy. | The same; `overview_reports_a_dead_host_until_it_is_drained` |
| 8,192 of 12,000 resumes, and a falling maximum | A ring of samples | Counts of rounded durations for each second | `window_counts_every_resume_and_keeps_the_maximum` |
| A migration gave a saved VM an unsaved write of 25 s | The freeze and the destination presume writes since the last save | The handover also has the first observed write, for reports only. Checkpoints keep the presumption. | `migration_keeps_the_age_of_unsaved_work` |
| 0 sessions and "no host" after a restart | The replica had applied nothing | `are_counts_unknown` | `overview_names_the_replica_for_whose_floor_the_others_wait` |
| Checkpoints pushed a rollback out of the history | It has 100 events | `is_truncated`, and a note | `history_says_when_it_lacks_earlier_events` |
| The simulator's latency axes had one label, and one shade hid all marks | Labels only at powers of 10 | Labels at 1, 2 and 5; a stripe for each kind of mark | `logarithmic_axis_of_one_decade_has_several_labels` |
| A green "passed" beside a missed bound, and a drain of 0 s | The verdict ignored `known_max` | It lists each missed bound. An instant has no duration. | `value_above_max_is_reported_up_to_known_max_and_excuses_no_other_bound` |

The cases `operator/dashboard_hides_missing_capacity` and `operator/dashboard_shows_unknown_figures` show five of them in a browser.

Another model found that one tenant's resume on a named, drained host then made `fleet status` fail. Such a resume no longer counts (`refused_resume_on_a_named_host_is_no_problem`).

**Limits.** The time of a resume that names its host omits its wait for capacity. After a measurement, or during an upload, the unsaved age is still the time since the last save: a host cannot date a guest's own writes.
During a rolling upgrade, a replica of 0cb8704b gets no durations from an upgraded one, and marks its figures as incomplete.
