# `dev` printed "All sessions are saved" after a VM had crashed

**Found by:** A model that was fixing other bugs of `dev`, reading the code.

**Symptom:** Two VMs with unsaved writes were killed, and `dev` then reported every session as saved.

**Cause:** The verdict came from the process table alone.

**Fix:** `dev` also names each session that its last listing shows as unsaved and that has no VM: one that is dead,
needs a rollback, or was still running. Without a listing it says so, and claims no save.

**Test:** `sessions_whose_vms_have_crashed_are_not_reported_as_saved`.
