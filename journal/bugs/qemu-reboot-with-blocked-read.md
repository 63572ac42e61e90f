# A guest that reboots during a blocked disk read never boots

**Found by:** A model that wrote none of the code, testing QEMU guests.

**Symptom:** With one corrupt disk page in the store, a reboot left the session `active` without answers, and its
eviction hung.

**Cause:** QEMU waits for its disk requests before it exits, and answers no command meanwhile. The supervisor failed
blocked requests only during `stop`, and its poll held the lock that a stop needs.

**Fix:** The poll also fails the blocked disk requests when QEMU has not answered for 1 s. That covers an exit for any
reason, and a reset of the disk by the guest.

**Test:** `lazy_guest_reboots_while_a_disk_read_is_blocked` and the case `qemu/reboot_with_blocked_disk_read_hangs`.
