# A lost log replaced a starting VM that had run

Found by a model that wrote none of the code, testing rollbacks of all replicas' disks.

**How it showed.** The disks went back to a moment at which a session was `resuming`, and its VM's host was down. That VM had run
and acknowledged writes. The session became active on another host with its older snapshot, or with zeroes after a create. A
checkpoint of the lost VM made no difference.

**Cause.** The check looked only for VMs that the log had never assigned. And only creates and resumes waited for it, while the
leader replaced starting VMs by itself, on the assumption that none has run.

**Fix.** The start hint also names the VMs that the host was told to run. Such a VM, or one with an object, shows a lost log if the
log has it as starting. After a restart of all replicas, each command that replaces a starting VM waits for that evidence:

| Command | Until the check |
|---|---|
| A move, and a silent host's change to `suspect` | Is not proposed |
| A drain | Waits 10 s, and then gets 503 |
| A registration | Waits 1 s for the store. It then gets 503. See `stale-log-position-skips-restore-check.md` and `missing-inventory-skips-restore-check.md`. |
| An agent's shutdown | Has its log position compared first |

Replicas share the result, so a leader without a store does not block them. Hosts without a starting VM are not affected.

**Rejected.** Treating every starting VM as lost after such a restart needs no hint. But an intact cluster with one dead host would
then require rollbacks, and a create would end `dead`.

**Failed attempt.** The first version refused every agent without a log position. That kept an upgraded host out while the store was
unusable, which `store_that_has_only_the_marker_of_a_release_is_not_adopted` showed. The exemption for such a host
[lost a checkpoint](missing-inventory-skips-restore-check.md), and was removed again.

**What stays.** The gap of `lost-log-forgets-silent-vm.md`: a host that completes no PUT after the activation leaves no evidence.

**Cost.** A second marker GET and small PUT for each start, which nothing waits for. After a restart of all replicas, each lists the
resuming sessions. If the store is down then, a silent host with a starting VM stays `ready` until it returns.

**Tests.** `starting_vm_that_has_run_is_not_replaced`, `starting_vm_that_has_not_run_is_replaced_after_a_restart_of_all_replicas`,
and the case `recovery/lost_log_forgets_activation`. The comparison at a shutdown has no test.
