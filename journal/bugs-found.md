# Bugs found

Seeds are those of the commit that found the bug, and do not reproduce it on later ones. Each
product bug has a scripted test.

## In the product

### A retired VM stayed on its host for ever

- **Found by** `swarm` seeds 1752 and 2010 of the first 3,000: P4 `vm_leaked`. Seed 2010 shrank to
  a host's power loss and a partition of that host.
- **Ordering.** A host restarts and reports a VM of its previous incarnation as exited. The
  coordinator retires the VM, and a partition loses the reply. The previous incarnation's lease
  expires, and the expiry removes the retirement from the record. The host never receives it, keeps
  the VM's files, and commits the same report every second.
- **Cause.** The expiry assumed that a host reports a VM without a record as unassigned. That holds
  only for a host that never had an assignment for it.
- **Fix.** A retirement stays until the host has reported it. Only one whose VM was reported absent
  ends with the lease. Test: `retirement_outlasts_the_earlier_lease_until_the_host_reports_it`.

### A host that returned with an empty disk stayed full

- **Found by** `swarm` seed 1574: P4 `not_settled`, an `idle` session that could not be resumed. It
  shrank to two power losses with a lost disk.
- **Ordering.** A host returns without its VMs and without evidence that they exited. Their sessions
  settle with `rollback_required`, and keep their assignments in case the VMs are found. A rollback
  frees the old VM only after its replacement is active, so on a full host every rollback is refused
  with `no_capacity` while the host runs nothing.
- **Cause.** Placement counted assignments, not VMs that can exist.
- **Fix.** A VM whose lease is `lost` takes no capacity. Test:
  `vms_lost_with_a_disk_take_no_capacity_on_the_returned_host`.

### A rollback that was applied was answered with 410

- **Found by** `swarm` seed 103896, one in about 6,000: P5 `unrequested_rollback`.
- **Ordering.** A rollback activates its VM. Another client deletes the session before the host has
  confirmed the binding. The rollback's request gets 410, which says that nothing was applied, but
  `rollback_count` has risen.
- **Cause.** The handler turned later refusals into 503, except those for a dead session.
- **Fix.** After its commit a create or resume answers with a 4xx only if its own restore found the
  snapshot corrupt. Test: `a_rollback_that_a_delete_overtakes_has_an_unknown_outcome`.

### A write of an old epoch was applied after the new epoch had answered

- **Found by** `swarm` seed 107440, one in about 8,000: P5 `unexplained_write`.
- **Ordering.** A VM is stopped, and writes queue for it under epoch 1. An eviction waits for them,
  and a resume ends the eviction with epoch 2. The VM continues, answers a read of epoch 2, and then
  applies a write of epoch 1.
- **Cause.** The epoch was checked only at admission. A return that came before the eviction's freeze
  left the VM running, with the old requests on their way to it.
- **Wrong first guess.** That the checker was too strict, since the write was admitted while its
  epoch was current. But the promise is that an old epoch is never *applied*.
- **Fix.** Every epoch change freezes the VM before it serves again. A freeze alone was not enough,
  because requests and control operations use separate connections, so each request now names the
  run in which it was sent. Tests: `return_during_the_grace_period_ends_the_old_epochs_requests_first`
  and `request_of_an_earlier_run_is_refused`.

### A delete completed while the VM could still run

- **Found by** `swarm` seed 57588, one in about 130,000: P3 `unbound_vm_can_run`.
- **Ordering.** An agent crashes, and its disk is emptied and then replaced with an older copy. The
  new agent lists a VM's files but cannot find its process, which runs under the previous
  incarnation's lease. The session is deleted. The agent removes the files and reports the VM as
  found and destroyed, so the delete completes before that lease has expired.
- **Cause.** The agent counted a listed VM as found, although files on an old disk are no evidence.
- **Fix.** `destroy_vm` returns whether the process has verifiably ended. Without that or an earlier
  sight of the process, the retirement waits for the earlier lease. Test:
  `removing_the_files_of_a_listed_vm_is_no_evidence_that_it_has_stopped`.

### A stopped VM was lost at an agent restart

Found on real processes by `sandplane chaos`, and missed by the simulator. See `fault-testing.md`.

## In the simulator

| Symptom, in 12,000 seeds | Cause | Fix |
|---|---|---|
| `node_not_ready`, 6 seeds | The fault phase ended during a graceful shutdown, so the replica had stopped but its process was never ended and restarted. | The end of the phase kills it. |
| `not_settled`, 2 seeds | Clients timed out faster than a slow guest (50 s per MiB) served them, and handlers were not cancelled. The audit queued behind minutes of abandoned requests inside the guest. | The load is unchanged. The audit starts when the guests' queues are empty, or after the time that serving them can take. |

Later sweeps:

| Symptom | Cause | Fix |
|---|---|---|
| `needless_expiry`, seeds 2820 and 114954; about 1 in 25,000 | The fault list was empty, so the monitor allowed no expiry, but the follower that received a host's heartbeats was left dead. Both runs broke the drift bound, with the host's clock at 0.6 and the leader's at 1.4. One heartbeat interval and one timeout, half of the lease on the host, then exceeded the lease on the leader. | In a run that breaks the drift bound, that power loss explains expiries for 30 s. With bounded drift it still explains none. |
| `node_not_ready`, seed 39364; about 1 in 45,000 | A 32 s fsync stall began 2 s before the end of the fault phase, and a replica restarted during it. The end of the phase cleared the stall only for later syncs, so the replica's first sync waited for the whole settling bound. About 3% of seeds had a stall that outlasted the phase, which also inflated their settling times. | A stall ends with the phase, like every other fault. The bound is unchanged. Test: `stalled_syncs_end_with_the_fault_phase`. |

Found by reading the code:

| Symptom | Cause | Fix |
|---|---|---|
| With `--timeline`, a fleet run did not check the requests to undisturbed VMs | A recorder keeps only its first listener, which was the timeline's. | One listener calls both. |
| `--stop-after` could report `not_settled` or `request_failed` | The stop cancelled audits and requests, which the checks then counted as failed. | The watch and the history end before the load is dropped. Test: `stop_during_the_watch_the_settling_or_the_audit_is_no_violation`. |

`combined` at full size, seed 1, gave a false `request_failed`. A reduced run with every request duplicated showed
the cause, on 4 of 6 seeds: a late duplicate of a resume moved a drained session to a watched host, and its client's
next request went to the old binding, which was rightly refused. The watch now ignores a request with the token of an
earlier epoch.

## At fleet size

`fleet-simulation.md` has the three bugs that the full-size scenarios found.

## Sweeps

| Commit | Seeds | Failures | Causes |
|---|---|---|---|
| 0b41180 | 60,000 | 10 | Two product bugs, one false alarm |
| f4af595 | 67,851 | 2 | One product bug, one simulator bug |
| 48e2df1 | 78,949 | 0 | |
| b6213ce | 250,000 | 0 | |

The first 8,000 seeds of an earlier commit had passed, so a sweep of that size says little: the rarest
product bug showed once in about 200,000 seeds. Profile-guided optimization with thin LTO and
`target-cpu=native` took a seed from 0.21-0.25 to 0.15 CPU-s on a busy machine, in single runs. Its trace
hashes equal those of a plain release build of 7270194 on seeds 0 to 4,999.

The two replaced checks above (`needless_expiry` outside the drift bound, and stalls that end with the
phase) and the description of the fleet's count of pending bytes were each read by a model that had not
written them.
