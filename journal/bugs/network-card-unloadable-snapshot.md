# The network card makes a saved snapshot unloadable

**Found by:** A model that wrote none of the code, which paused the gateway of an uploading guest.

**Symptom:** A fork or checkpoint saved an `intact` snapshot in place of the good one. Every restore failed with
`VQ 1 size 0x100 < last_avail_idx`.

**Cause:** If the link is full at `stop`, virtio-net keeps a pending frame. Once the gateway reads, QEMU transmits the
rest of the ring although the guest is stopped. Between the save of the device state and the copy of the memory, that
raises the used index above the saved next index. Only the serial ports were drained.

**Fix:** `Machine::quiesce_devices` also empties the card's ring, and the capture fails if the used index of any virtqueue
disagrees with the stream or changes before the guest continues. Checkpoints, evictions, forks and migrations share
that path. A restore repairs the snapshots that were saved broken. [The decision](../quiet-devices.md) has the details.

**Cost:** A capture of a guest whose link is over a quarter full drops its queued frames, which TCP repeats. Each capture
reads about ten indexes twice.

**Test:** `capture_fails_if_a_ring_advances_after_the_save`, `snapshot_with_late_transmissions_is_repaired`, the unit tests
of `virtqueues.rs`, and the case `guests/network_upload_saves_unloadable_snapshot`.
