# An admitted request was displaced with 503

Found by a model that wrote none of the code, testing the fix in `overload-answers-unavailable.md`.

**How it showed.** At the limit on waiting requests, later resumes made committed checkpoints and duplicate resumes fail with
503, although no node had failed.

**Cause.** Restores had priority over uploads and duplicates by taking their slots.

**Fix.** No waiter loses its slot. Those of a lower priority do not count against a request's limit instead, and each
priority has half of the limit in slots that no lower one can take.

**Cost.** Up to twice `--max-requests` can wait, which is half of the open-file limit at most. While the lower priorities
are full, only half of the limit is left for restores.

**Rejected.** The full limit for each of the three priorities could use up the open files together with outbound connections.

**Tests.** `admitted_duplicates_are_answered_and_exclude_no_other_resume`,
`waiters_of_a_lower_priority_do_not_exclude_a_request_up_to_twice_the_limit`, and the case
`core/displaced_waiter_answers_unavailable`.
