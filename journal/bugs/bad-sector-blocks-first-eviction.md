# A bad sector blocks the eviction of a session without a snapshot

**Found by** the model that fixed `bad-sector-blocks-eviction.md`. Another model then showed it on real processes.

**How it showed.** One unsaved page of a new session gave `EIO`. 40 s after a drain the session was `evicting` and the host
`draining`.

**Cause.** `mark_vm_unsavable` gives up an eviction only if there is a snapshot to roll back to.

**Fix.** It also gives up if there is none, or a corrupt one. The session is then `dead` with the new reason `vm_unsavable`. The VM is
kept, any resume returns to it, and the host tries again with a growing delay. Before, a resume waited for the drain's last
eviction, so the client could not even copy its other files out.

| Option | Result |
|---|---|
| `idle` with `rollback_required` | Breaks P4: `idle` promises a snapshot |
| `dead` with `host_lost` | Names a wrong cause, and a resume is refused |
| End the VM | Destroys unsaved work when the disk is only away |
| A reason of its own | Chosen |

**Cost.** Clients see a new `dead_reason`. The host is not `drained` until the VM is saved or its session is deleted.

**Remains.** No rollback is offered to a snapshot that is `suspect` or `incomplete`, or whose template is reported as damaged, since it
could replace the VM with a corrupt one. The first two end with their verification. With the last, the session stays `evicting`.

**Tests.** `any_resume_returns_to_an_unsavable_vm_whose_session_has_no_snapshot`, `no_rollback_is_offered_to_a_suspect_snapshot`, and the
case `disk/bad_sector_blocks_first_eviction`.
