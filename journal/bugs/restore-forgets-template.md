# A restore forgot the templates that followed its backup

Found by a model that wrote none of the code, testing restores on real processes.

**How it showed.** After the restore a create from such a template got 404, and its name could be given to another
image.

**Cause.** Only manifests and VMs of sessions showed a template to the recovery.

**Fix.** A registration writes the template's record to the store before its reply, and the recovery reads those of
unknown names. A leader writes the records of existing templates once after its start.

**Cost.** A registration gets 503 while the replica cannot write to the store.

**Tests.** `restore_registers_a_template_that_followed_the_backup`; the case `recovery/restore_forgets_template`.
