# A suspended guest is saved unresumable, and outlives its lease

**Found by:** A model that wrote none of the code, testing QEMU guests.

**Symptom:** After `rtcwake -m mem`, some evictions saved a guest that never answered. A guest that was suspended at
its lease deadline woke and ran beside its replacement.

**Cause:** QEMU 7.2 ignores `stop` in the state `suspended`, and `migrate` requests a wakeup whose reset races with
the save.

**Fix:** `Machine::stop` wakes a suspended guest and stops it again, and the poll wakes one within a second. A
suspension resets the ports and drops their bytes, so the channel is replaced afterwards, which cuts open requests.
The init also makes `/sys/power/state` read-only, because the host has no means to wake a guest that suspends to idle. QEMU 7.2 can still
[abort](qemu-aborts-when-stopped-in-a-suspension.md).

**Test:** `suspended_guest_is_woken`, and the cases `qemu/suspended_guest_saves_unresumable_snapshot` and
`qemu/suspended_guest_outlives_lease` with the previous init.

**Wrong guess:** That each reset has a `VSERPORT_CHANGE` event with `open: false`, or a `WAKEUP`. The test then hung
once in about ten runs: a restored guest closed and reopened its ports without reaching the state `suspended`, which
dropped the handshake, and QEMU's rate limit left only a second `open: true`. That now counts as a reset
(`port_reset_is_counted_whichever_events_qemu_omits`).

**Rejected:** `ICH9-LPC.disable_s3`: saved guests have read their ACPI tables already, and Linux would fall back to
suspend-to-idle.
