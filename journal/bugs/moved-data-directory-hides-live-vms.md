# After its data directory was moved, a host read `drained` with a live VM

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** The agent started without a warning and adopted nothing. After `host_lost_timeout` a
drain succeeded, while a VM on the machine held the only copy of a write.

**Cause.** A VM belongs to the path and the user that started it. A record of a live process with
another owner counted as an absent VM.

**Fix.** The agent refuses to start, and names the VM and the remedy. Adopting it was rejected: a copy
of the directory has the same records, and must not destroy the original's VMs.

**Tests.** `moved_data_directory_is_refused_while_its_vm_is_alive`, and the variant `moved` of the case
`operator/drained_with_live_vms`.
