# Three conditions kept a restore on a failed host

**Found by** models that wrote none of the code, reviewing placement and testing large fleets. Each fix applies from rules
version 4 on.

| Symptom | Cause | Fix | Test and case |
|---|---|---|---|
| While creates from a damaged template failed, no restore left a host without the store | Each failed restore marked its host, and a move needs a healthy target | A host is marked only once another has completed the same restore, or [the placements run out](four-failing-hosts-block-placement.md) | `failed_restore_marks_its_host_only_once_another_host_has_completed_it`, `core/bad_template_disables_restore_moves` |
| A session with 16 VMs on hosts that never returned waited for `suspect_timeout` | That number was the only limit on moves | The [growing grace period](restore-moves-without-end.md) limits them instead | `retired_vms_keep_a_restore_from_moving_only_before_version_4`, `core/retired_vms_disable_restore_moves` |
| A resume without a host failed after 67 s | It joined an abandoned restore that was pinned to a host without the store | It ends the pin | `a_resume_without_a_host_moves_a_pinned_restore`, `core/resume_joins_stalled_pinned_restore` |

**Cost.** A pinned resume that is still open can return another host, as it would if the unpinned one had come first. A late
duplicate must not have that effect, so a resume whose eviction count is outdated is refused, and its client repeats it.

**Rejected.** Moving to hosts that are marked `restore_failed`: three real failures there would fail the resume.
