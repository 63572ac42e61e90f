# A VM could not start right after the destroy of one with its key

**Found by:** A model that was fixing other bugs, in one run of `cancelled_create_can_be_destroyed_or_repeated` with QEMU on
a loaded machine.

**Symptom:** `cannot start VM ...: Address already in use`.

**Cause:** By reasoning: the destroyed supervisor had just forked for QEMU, and that child held copies of the listening
sockets until its `exec`. A destroy waits only for the supervisor.

**Fix:** A VM repeats the bind for up to 5 s.

**Test:** That test. The race was not reproduced on purpose.
