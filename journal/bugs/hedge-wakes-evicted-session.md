# The client's own hedge woke a session that its caller had evicted

- **Found by** a model that wrote none of the code, reproducing a limit that the manual admitted.
- **Symptom.** `session resume` and `session evict --wait` exited with 0. The resume's delayed first attempt then made
  the session active again.
- **Cause.** A late attempt and a new resume were the same bytes.
- **Fix.** A resume names the latest eviction that it may undo; see [resume-fence.md](../resume-fence.md).
- **Cost.** One more round trip to a coordinator, without a commit, for each resume of an evicting or idle session.
- **Tests.** `machines/resumes.rs`, `orderings/duplicates.rs`, the planted bug `r7_late_resume_wakes_session`, and the
  case `clients/hedged_resume_wakes_evicted_session`. The process and E2B tests now hedge.
