# An intact snapshot that no QEMU loads

**Found by:** Two models that wrote none of the code, testing QEMU guests.

**Symptom:** A checkpoint during downloads, or the eviction of a restored guest that had not run, replaced a good
snapshot. Every resume then failed with `VQ 7 size 0x80 < last_avail_idx`.

**Cause:** When a port's socket is full, QEMU keeps the output in the ring and continues it from its main loop, also
while the guest is stopped. That advanced the used index in guest memory after the device state had been saved: during
a checkpoint, because the supervisor kept reading, and after a load, because the new socket was empty and the
supervisor reused the loaded stream.

**Fix:** `Machine::save_state` drains both ports into a buffer until three consecutive QMP commands bring no byte. It
then reads the ports' state from the stream, and refuses the capture if one has pending output; without any, no device
can change memory. A loaded stream with pending output, which earlier releases stored, is not reused: the guest is
saved anew. A capture's pause grows by five QMP round trips, and by the copy of up to 4 MiB. Snapshots that were
already saved broken are not repaired.

**Test:** `capture_leaves_no_output_in_a_ring`, which failed in lazy mode with the same error,
`drained_output_reaches_a_blocked_stream_in_order`, and the cases `qemu/checkpoint_saves_unloadable_snapshot` and
`qemu/unstarted_guest_saves_unloadable_snapshot`.

**Rejected:** Not reading while the guest is stopped, which leaves pending output in every such snapshot.
`x-query-virtio-queue-status`, which is unstable and new in 7.2. Saving every unstarted guest anew, because by QEMU's
design kvmclock is only valid after a run (not tested).
