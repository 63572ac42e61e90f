# A bad sector blocked an eviction, and no rollback was offered

**Found by** a model that wrote none of the code, testing disk faults on loop devices.

**How it showed.** An unsaved page gave `EIO` at each read. The session stayed `evicting`, and a resume with `allow_rollback` waited.

**Cause.** No state said that a living VM cannot be saved.

**Fix.** After three unreadable captures the host reports `Unsavable`. The coordinator then treats the VM like that of a lost host: the
session is `idle` with `rollback_required`, and the VM is kept until a rollback is active. Failed reads prove no loss, so a resume that
accepts no rollback returns to the VM, and the host tries again with a growing delay.

**Rejected.** Ending the VM, which destroys unsaved work when the disk is only away. Refusing a plain resume: the client could no longer
copy its files out, and one that accepts each offered rollback would lose them to a short disk outage.

**Tests.** `unsavable_vm_is_kept_until_a_rollback_is_active`, `resume_without_a_rollback_returns_to_an_unsavable_vm`,
`unsavable_vm_is_saved_once_its_pages_are_readable_again`, and the case `disk/bad_sector_blocks_eviction`.
