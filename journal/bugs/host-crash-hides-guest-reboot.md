# A snapshot that followed a guest's reboot was recorded without that reboot

**Found by** a model that wrote none of the code, testing Linux guests under faults.

**How it showed.** A guest panicked and booted while its host could not reach the coordinators. The host stored a
snapshot and crashed. That snapshot was then recorded with `reboot_count` 0, so checkpointed memory was gone without a sign.

**Cause.** Only the supervisor and the agent's memory had the count. A snapshot outlives both in two ways: the next agent
reports it from `snapshot.json`, or replicas that restarted together find its manifest in the store. The finder
suspected the second by reading, and `--unrecorded` reproduced it.

**Fix.** `snapshot.json` has the count, and the next agent reports it before the snapshot. The agent writes the file again
when it learns of a further reboot. The manifest's lineage has the count too, and the search records it with the capture. A
restore from a backup needs neither, because it makes `reboot_count` jump. Raising the count for each recovered capture
would need no format change, but would report reboots that never happened.

**Limit.** The manifest has the count that the agent knows when the capture ends. The supervisor announces a reboot when
the guest shuts down, and a capture waits for the boot, so the agent has that long to learn it. Nothing else orders the two.

**Cost.** One field in `snapshot.json`, and one in the lineage of manifests, VMs and log commands. No release has these formats.

**Tests.** `snapshot_of_an_earlier_agent_is_recorded_after_its_reboots`,
`unrecorded_capture_is_recorded_with_the_reboots_of_its_vm`, and `tests/cases/qemu/host_crash_hides_guest_reboot.py`.
