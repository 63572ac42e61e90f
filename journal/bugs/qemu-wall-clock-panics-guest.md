# A host's wall clock at 1970 panics its guests

**Found by:** A model that wrote none of the code, testing QEMU guests.

**Symptom:** After the next capture the guest rebooted, and its checkpointed memory was dropped without a rollback.

**Cause:** Linux refuses a wall time below its uptime or after 2232. The guest's init returned that error, and the
kernel panics when process 1 exits.

**Fix:** The supervisor sends no time outside the years 2000 to 2199, which protects existing templates. A handshake
needs a time, and gets the nearest one. The init logs a failure to set the clock or to reseed, and retries a failed
read.

**Test:** `guest_is_never_sent_a_time_that_linux_refuses`, and the case `qemu/wall_clock_reset_reboots_guest` with the
previous init.
