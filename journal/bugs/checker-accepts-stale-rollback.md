# `check` accepted a stale rollback and a lost write

- **Found by** a model that wrote none of the code, testing the project's checks with histories that it wrote.
- **Symptom.** After one `allow_rollback` resume that rolled nothing back, a rollback with that old epoch passed, and
  answers through a coordinator were no longer compared.
- **Cause.** Only a refusal withdrew a request's consent.
- **Fix.** A success that shows no rollback withdraws it too, and a repeat is valid only until the rollback's binding is
  known to have ended. The random load sends consents at the current epoch and repeats old ones, and `swarm` delivers copies
  of resumes between VM crashes. It catches `r7_loss_keeps_epoch` in 3 of 500 seeds, `r7_late_resume_wakes_session` in 3 of
  150, and `r7_rollback_epoch_stays_valid` in 4 of 150; the last two were measured without the added copies.
- **Rejected.** Treating every consent at a bound epoch as void: histories of earlier releases have valid ones.
- **Tests.** `consent_that_needed_no_rollback_authorizes_none`, and the case `tools/check_accepts_stale_rollback`.
