# A restore moved among hung hosts until its grace period held it on one

- **Found by** a model that wrote none of the code, testing four hosts of five with a frozen VM directory.
- **Symptom.** Creates had no result after 80 s beside a healthy host with room. Dozens of stalled disks had the same effect.
- **Cause.** A hung host passed the probes of a search: its driver had no work, and the probe only started the write to its
  disk. A restore could return to a host that it had left, and each move made the grace period four times as long.
- **Fix.** A search skips the last 64 hosts that the restore has left, unless there is no other or the previous search found
  none. After a move or a `disk_stalled` reply, candidates answer only once their write has ended. A hung driver has its own
  reply, `driver_stalled`, whose grace period grows by 1 s for each move.
- **Cost.** The session field `left_hosts`, and `awaits_disk` in a probe. A second move waits for a sync on its target. Only a
  restore shows that a driver hangs, so each such host that it tries costs over 10 s.
- **Rejected.** No grace period for explicit replies: a restore that overloads each host's disk would move without end.
  Reporting a hung VM to every probe: a template that hangs everywhere would leave other restores no target. A periodic disk
  probe: busy disks would mark hosts on which no restore waits.
- **Tests.** `a_restore_reaches_the_only_host_whose_disk_and_driver_work`, `hosts_that_a_restore_has_left_are_its_last_targets`,
  `a_restore_returns_to_a_host_that_it_left_if_no_other_answers`, and the cases `core/restore_alternates_between_hung_hosts`
  and `core/restore_alternates_between_stalled_disks`.
