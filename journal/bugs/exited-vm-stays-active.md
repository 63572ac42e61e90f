# A session stayed `active` after its VM had exited during an upload

- **Found by** a model that wrote none of the code, testing the cluster with a recorded history.
- **Symptom.** For the rest of the upload, 40 s, each resume gave 200 and its binding 409.
- **Cause.** A host reports an exit only after the upload that outlives the VM is recorded, because the exit retires the VM.
- **Fix.** It first reports `Exiting`. The session becomes `evicting`, which makes the upload urgent, and a resume waits for it.
- **Rejected.** Clearing the binding's confirmation: replicas also learn it outside the log, and the state would stay `active`.
- **Cost.** One more report, and an appended variant in the log and in the state.
- **Tests.** `a_resume_waits_for_the_upload_that_outlives_its_vm`, and the case `core/exited_vm_stays_active`.
