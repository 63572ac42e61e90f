# A host's shutdown during a restore saved no VM

Found by a model that wrote none of the code, testing restores on real processes.

**How it showed.** The agent logged that all VMs were saved and exited at once. The shutdown killed a VM with the
only copy of a write.

**Cause.** A VM without an assignment counted as having nothing to save, and after a restore no VM has one.

**Fix.** The agent waits until each VM's process has ended, which for such a VM follows its adoption and its
upload.

**Cost.** A VM that the coordinators keep without an assignment delays the shutdown until the unit's timeout.

**Tests.** `shutdown_waits_for_a_vm_without_an_assignment`; the case
`recovery/shutdown_during_restore_saves_nothing`.

**The first fix was incomplete.** If the signal came before the restore, the coordinators fenced the waiting agent, and
nothing restarts one during a shutdown. It now executes itself again with the shutdown pending
(`recovery/restore_ends_shutdown_drain`, `shutdown_continues_after_a_restore_has_fenced_the_agent`).
