# A late create resumes a paused sandbox (open)

**Found by:** A model that wrote none of the code.

**Symptom:** An adapter was stopped during a create with `envs` and an `idempotency_key`, just after it had sent the expiry. The client repeated the create on another adapter, wrote a file and paused the sandbox.
Once the first adapter continued, it resumed the sandbox, and `on_timeout="kill"` deleted it. A stop before the expiry was sent did no harm, because that call's reply is a new read of the session.

**Cause, read in the code:** `create_configured_session` decides from its last reply that the create is incomplete. `set_environment` then uses `forward_request`, which resumes any sandbox without a binding.

**Fix:** None has been tried. `/init` could go only to the binding of a session that was read as incomplete, with a new read after each refusal.

**Test:** The case `e2b/late_create_resumes_paused_sandbox` is expected to fail.
