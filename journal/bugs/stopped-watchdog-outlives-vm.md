# A stopped watchdog outlived its VM

**Found by:** A model that wrote none of the code, testing the lease watchdog.

**Symptom:** After SIGSTOP to a VM's process group and a delete, the watchdog remained.

**Cause:** It exited only by reading the end of its input.

**Fix:** It has the parent-death signal SIGKILL, as QEMU has.

**Test:** `stopped_children_end_with_their_supervisor` and the case `qemu/stopped_watchdog_outlives_vm`.
