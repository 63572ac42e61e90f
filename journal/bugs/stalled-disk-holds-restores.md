# A host with a stalled disk stayed healthy and kept its restores

- **Found by** two models that wrote none of the code, testing hosts with a frozen file system.
- **Symptom.** Resumes and creates waited for as long as the stall lasted, beside empty hosts.
- **Cause.** A probe tested `statvfs` and the store, and both worked. The simulator stalled only the disks of replicas.
- **Fix.** Each probe starts a write and sync, unless one is open. One that is older than 3 s makes the host `disk_stalled`.
  A restore whose VM is not created, or has not loaded its device state, within 10 s moves too.
- **Cost.** One small synced write for each probe. A resume on such a host takes about 5 s until the host is marked.
- **Rejected.** Letting the probe wait for the write: the leader's verdict comes after 100 ms, which a busy disk exceeds.
- **Tests.** `a_restore_leaves_a_host_whose_disk_or_driver_is_stalled`, `StalledSync` of a host in `swarm`, and the cases
  `core/stalled_disk_blocks_resumes` and `core/stalled_disk_holds_resumes`.
