# Seven `swarm` seeds in which the checker or the simulated operator was wrong

None lost data or gave a wrong answer. The seeds replay at 90c3368c, except 1010389 (4c23ed1c).

| Seeds | Check | Cause | Change | Test |
|---|---|---|---|---|
| 2000359, 2000379, 2003529, 2005419 | `served_session_lost` | All five sessions were creates from a named snapshot that had not returned. Each host's evidence says `may_have_run: false`. The checker took the inherited snapshot for a confirmation. | Corrected in 33d5069a. Checked against the timelines, because the seeds do not replay on that commit. | `replay_may_drop_a_create_from_a_snapshot_whose_vm_never_ran` |
| 2000459 | `not_recovered` | During a recovery, two overlapping faults gave two replicas and the only host a current copy of the bucket. The recovery rightly continued there. The faults' end returned all nodes to the original, which they rightly refused, so no VM could be saved. | A recovery's faults make no new copy if they can give it a majority. An outdated copy from an earlier round stays. | `recovery_continues_in_a_current_copy_and_then_refuses_the_original` |
| 2006259 | `not_settled` | The replicas had a wrong bucket from 1.3 s on, before the first segment, and then no quorum until they were lost. The recovery waited, because a missing archive looks like a deleted one. The operator did not follow its message. | The operator passes `--restore-without-archive` if the bucket has no segment. The message and the manual name this case. | `cluster_that_is_lost_before_its_first_segment_recovers` |
| 1010389 | `not_resumable` | The VM exited after the operator had read the epoch, so the consent was stale. Known from an earlier reading of its timeline only. | The operator reads the epoch again, once. | None |

A wrong guess: 2006259 was first taken for [the hidden seal](late-put-hides-seal.md), because it was a bucket move that did not end.
