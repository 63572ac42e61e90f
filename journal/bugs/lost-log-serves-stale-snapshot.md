# A session resumed from a stale snapshot before a host could show the lost log

Found by a model that wrote none of the code, testing restores and lost logs.

**How it showed.** All three disks were rolled back while the session's host was cut off. A resume on another host
returned the data from before a confirmed checkpoint, without `rollback_required`.

**Cause.** Replicas served resumes as soon as they had a quorum, although after a restart of all of them nothing
had confirmed the log.

**Fix.** A replica that has started asks its peers whether one of them has checked the log, which any that kept
running has. Otherwise a resume that can start a VM waits for a heartbeat of each live host, for at most
`suspect_timeout`, and then lists its session's objects. An object of a VM that the log never assigned records the
loss. The leader lists the whole store once, which ends the check. A VM that has stored nothing, on a host that
stays silent, needed another fix: `lost-log-forgets-silent-vm.md`.

**Cost.** Only after a restart of all replicas: resumes wait for the hosts, and need a listing until the leader has
listed the store. They get 503 while that replica cannot reach the store. The reduced `coordinator-faults` recovers
from such an outage in 2.4 to 3.0 s over nine seeds, and did in 1.9 to 2.9 s. Seed 0 at full size takes 3.04 s against a bound of
2.6 s, with a cold p99 of 4.26 s against 3.6 s. Other changes are in these figures too.

**Rejected.** A periodic copy of the log index in the store misses the commands of its last period. Waiting for
silent hosts until they are lost blocks all resumes for ten minutes, and then has the same result. An object for
each VM start adds a PUT to every resume.

**Tests.** `store_shows_the_loss_before_a_resume_while_the_host_is_away` and
`resume_waits_for_the_heartbeat_of_a_host_with_unsaved_writes`, both also with the planted bug
`r14_resume_precedes_log_check`; the case `recovery/lost_log_serves_stale_snapshot`.

**The first fix was incomplete.** Another model found four gaps (`recovery/lost_log_hides_later_checkpoint`):

- A create could reissue a lost session's VM id. It now makes the same check as a resume.
- A later checkpoint of a VM that the log knows was ignored, and collected after a rollback. It looks like an upload
  that was never reported, so it raises no alarm. `NoteUnrecordedCapture` records its id, and a resume that would roll
  the session back or find it dead first makes it the saved snapshot, if its packs are complete.
- The tombstone of a session that the state shows as alive now counts as evidence.
- A state without sessions skipped the check. Only a replica with an empty disk skips it now.

The tests are in `crates/testing/sim/tests/recovery/lost_log.rs`.
