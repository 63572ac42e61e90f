# A host was `drained` while it had an unsaved VM of the lost cluster

Found by a model that wrote none of the code, testing disaster recovery.

**How it showed.** All replicas lost their directories, were restarted without `--restore` and initialized a new cluster.
`fleet drain --wait` then exited with 0, and SIGUSR1 logged "all VMs are saved". After the reboot and the restore, an
acknowledged write was gone.

**Cause.** The agent dropped the VMs of other clusters after a warning, so neither its inventory nor its shutdown knew them.

**Fix.** Each counts as a VM without an assignment until the driver finds no process for it. An agent that is shutting down
also restarts itself when the coordinators become another cluster, so a restore during the shutdown saves the VM.

**Cost.** Such a VM blocks a drain, and delays a shutdown by 25 minutes, until it is restored or killed. The agent looks
it up once a second. `swarm` required every drain to end, so it now kills such a VM when that is a draining host's last one.

**Tests.** `drain_waits_for_the_vm_of_a_lost_cluster_until_it_is_killed`,
`shutdown_saves_the_vm_of_a_lost_cluster_once_that_is_restored`; the case `recovery/drained_with_vms_of_lost_cluster`.
