# A handle from `open_guest` failed beside a slow resume

**Found by** models that wrote none of the code, one testing the Rust client and one running `heartbeat-partition`.

| Symptom | Cause | Test and case |
|---|---|---|
| The handle failed after 30 s with `cannot connect`, while its session was being restored elsewhere | After 5 s without an answer it returned to its cached binding, in case only the coordinators were down | `a_handle_waits_for_a_slow_resume_although_its_former_host_is_off`, `clients/cached_binding_limits_resume` |
| No answer until a partition ended, although the VM served | The host's acknowledgement of the binding was lost, so no resume may succeed (R25) | `a_handle_reaches_a_vm_whose_acknowledgement_of_the_binding_is_lost`, `core/lost_acknowledgement_blocks_resume` |

**Fix.** While its resume is open, the handle reads the session after 1.25 s and then every 5 s. It discards a cached binding
whose host the session has left. It uses the binding that it has read once the guest answers `GET status` under it.

**Cost.** Those reads. For a caller of `resume_session` alone, see `lost-acknowledgement-blocks-resume.md`.

**Rejected.** Sending the user's request to the unconfirmed binding: on a silent host its outcome would be unknown, where
waiting for the resume risks nothing.
