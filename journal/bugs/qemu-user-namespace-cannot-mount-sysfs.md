# A guest's user namespace could not mount sysfs

**Found by:** A model that wrote none of the code, testing the fix of `qemu-suspended-guest.md`.

**Symptom:** In a new user and network namespace, a mount of sysfs with `MS_NOATIME` failed with `EPERM`.

**Cause:** The init covered `/sys/power` with a read-only bind mount. Linux lets a user namespace mount sysfs only if an
existing sysfs mount is fully visible.

**Fix:** The init sets the mode of `/sys/power/state` to 0444 instead, which sysfs enforces for root too. The mount still
has to pass `MS_NOATIME`, as in earlier releases.

**Test:** `user_namespace_mounts_sysfs`, and the case `qemu/user_namespace_cannot_mount_sysfs`.
