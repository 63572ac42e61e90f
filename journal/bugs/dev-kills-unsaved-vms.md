# `dev` killed VMs that held unsaved writes

Found by two models that wrote none of the code, testing `dev` as a user.

## How it showed

- A start that failed or was interrupted killed the VMs that it was meant to adopt.
- With a lost host it printed `All sessions are saved.` and killed that host's VMs.
- It killed whatever was not saved 5 s after the signal.
- A request could resume a session after the last listing. Its VM was killed without being named.

## Cause

`dev` shared its cleanup with the test clusters, whose drop kills every VM. It decided what to report from the coordinators'
listing, which neither shows the VMs of a lost host nor stops changing.

## Fix

`dev` kills no VM unless `--discard-unsaved` is given. It waits until the evicted VMs are destroyed, stops the nodes, and then reads
the process table. The sessions that it finds there are named, and the next start adopts their VMs.

Killing only the VMs that a listing shows as saved was rejected, because the race of the last item remains.

Cost: processes can outlive `dev`. A script that deletes the directory afterwards needs the new flag.

## Tests

`unsaved_vm_outlives_a_shutdown_and_a_failed_start`, and the cases `operator/failed_dev_start_kills_vms`,
`operator/dev_reports_unsaved_as_saved` and `operator/dev_omits_unsaved_sessions`. Three older tests of `dev` pass the new flag,
and still check that nothing is left; a fourth waits up to 60 s for its save, because nothing kills its VM any more. The one without a quorum now expects the session's name instead of a general warning.
