# A guest ran past its lease while its supervisor was stopped

**Found by:** A model that wrote none of the code, testing QEMU guests.

**Symptom:** After SIGSTOP to the supervisor, the old QEMU kept executing beside its replacement. It could not answer.

**Cause:** The [watchdog](qemu-stalled-disk-outlives-lease.md) was a thread of the supervisor.

**Fix:** It is a process, which gets each stop time over a socket and sends both SIGSTOP and SIGCONT, so that the two
cannot be reordered. The supervisor replaces one that was killed. The cost is a process for each VM in place of a
thread.

**Test:** `guest_of_a_stopped_supervisor_is_stopped` and the case `qemu/stopped_supervisor_outlives_lease`.

**Rejected:** Stopping QEMU from the agent, which can be dead too. A kernel timer: none signals another process.
