# On a stalled disk a guest runs past its lease

**Found by:** A model that wrote none of the code, testing QEMU guests.

**Symptom:** With the data directory frozen and the host partitioned, the old QEMU kept executing beside its
replacement.

**Cause:** The FUSE thread held the guest's lock during a write, and the supervisor's only runtime thread waited for
that lock to read the lease.

**Fix:** A watchdog thread holds the last deadline that the runtime has read. It sends SIGSTOP to QEMU at that
deadline, unless the runtime has been active in the last 100 ms and will stop the guest itself. The next update sends
SIGCONT. A guest on a stalled disk therefore also stops while its lease is being renewed; it could not answer then
anyway. The cost is one thread for each VM.

**Test:** `blocked_supervisor_stops_its_guest` and the case `qemu/stalled_disk_outlives_lease`.

**Rejected:** Reading the lease without the lock. Installs and capture reads also block the runtime thread on the
disk.
