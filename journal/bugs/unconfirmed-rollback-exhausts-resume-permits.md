# Resumes that wait for a rollback's hint exhaust the permits of all resumes

Found by a model that wrote none of the code, testing d8eb9020. It is a regression of that commit: 6bef542a passes.

**How it shows.** With `--max-requests 16` and a store that completes no PUT, 30 resumes of one session wait for its rollback. Resumes
of other sessions, `active` or `idle`, then get 429 from that replica. With the default limit it takes 12,288 waiting requests.

**Cause.** `predict_wait` in `api/resume.rs` expects no wait for an `active` session, so these resumes reserve no slot before their
commit. Once the waiters' table is full, each keeps its permit for up to 10 minutes.

**Fix.** `predict_wait` counts an unconfirmed rollback as a restore. That line was deleted with the hints, and the case failed again, since
the rollback now waits for the archived log. `predict_resume` counts every `active` session that does.

**Test.** The case `load/unconfirmed_rollback_exhausts_resume_permits`.
