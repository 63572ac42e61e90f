# `touch` on a VM's disk file ended the VM

The journal listed it as a cost. A model that wrote none of the code reproduced it as a loss.

**How it showed.** The next read ended the VM, and its acknowledged writes needed a rollback.

**Cause.** A changed modification time counted as proof that another program had written the file.

**Fix.** Checksums replace that comparison (`../page-checksums.md`).

**Tests.** `changed_modification_time_loses_nothing`, and the case `data/touch_ends_stand_in_vm`.
