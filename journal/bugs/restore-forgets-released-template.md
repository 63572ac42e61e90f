# A restore forgets the template of an earlier release's eager VM

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** 9804ebf created a session from a template after the backup of the upgrade's step 1, with
`--eager-restore` or eager QEMU. That backup was restored between steps 3 and 4. The session had all of its data, but
its `template` was null, and E2B's `template_id` was empty.

**Cause.** An eager VM of those releases keeps no page source, so `read_vm_origin` finds no template. The new agent
writes no lineage into a VM that it adopts.

**Left open at first.** Two designs were checked against the code, and neither was built:

- Writing the assignment's lineage into the adopted VM cannot work. `write_vm_lineage` uses `Pager::mark_missing`, which fails once
  the VM has run, and the VM's process keeps the earlier release's code.
- A new file beside the VM needs new operations in each driver, and gives a restore a second source of lineage, from which it also
  decides which VM is the latest.

Without an upgrade before the restore, nothing records the template.

**Test.** The case `recovery/restore_forgets_released_template`.

**Closed by the [archived log](../archived-log.md).** The first base after the upgrade has the template, and the case passes. With `--no-upgrade` nothing has recorded it, which is a limit of the import.
