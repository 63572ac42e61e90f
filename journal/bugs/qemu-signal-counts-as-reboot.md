# SIGTERM to QEMU counts as a reboot of the guest

**Found by:** A model that wrote none of the code, testing QEMU guests.

**Symptom:** The guest booted from its disk, and the next snapshot replaced the checkpointed memory. No rollback was
offered.

**Cause:** QEMU exits with 0 after SIGTERM, SIGINT and SIGHUP, and the supervisor took that status for a shutdown of
the guest.

**Fix:** A task reads QMP events. Only `SHUTDOWN` with `guest: true` starts a boot; any other exit ends the VM, which
needs a rollback.

**Test:** `terminated_qemu_is_not_a_reboot` and the case `qemu/sigterm_discards_memory`.
