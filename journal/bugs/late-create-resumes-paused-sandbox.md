# A late create resumes a paused sandbox

**Found by:** A model that wrote none of the code.

**Symptom:** An adapter was stopped during a create with `envs` and an `idempotency_key`, just after it had sent the expiry. The client repeated the create on another adapter, wrote a file and paused the sandbox.
Once the first adapter continued, it resumed the sandbox, and `on_timeout="kill"` deleted it. A stop before the expiry was sent did no harm, because that call's reply is a new read of the session.

**Cause:** `create_configured_session` decided from its last reply that the create was incomplete. `set_environment` then used `forward_request`, which resumes any sandbox without a binding.

**Fix:** `initialize_guest` sends `/init` only to the binding of a session that it has read as incomplete, and resumes such a session only at the epoch that it has read. After a refusal it reads again.
It waits for a resume in progress instead of joining it, because that epoch outlasts a later pause. The return of an `unreachable` session's host raises the epoch, so a resume that was decided in that state is fenced: on real processes, one that a proxy held until after the pause left the sandbox paused.

**Test:** `late_create_does_not_resume_a_sandbox_that_was_completed_and_paused`, and the case `e2b/late_create_resumes_paused_sandbox`.
