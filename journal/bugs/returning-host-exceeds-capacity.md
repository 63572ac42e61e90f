# A returning host was filled to twice its capacity

- **Found by** a model that wrote none of the code, testing the cluster with a recorded history.
- **Symptom.** A host with `--max-vms 4` ran eight VMs after its agent had been down for longer than `host_lost_timeout`.
- **Cause.** Every VM under a lost lease counted as gone, so the host looked empty between its registration and its reports.
- **Fix.** From rules version 4 on, such a VM takes capacity until the current agent reports it absent.
- **Cost.** A host that returns with an empty disk is full until those reports are committed.
- **Tests.** `vms_of_a_lost_host_take_capacity_until_its_next_agent_reports_them_absent`, and the case
  `core/returning_host_exceeds_capacity`. `vms_lost_with_a_disk_take_no_capacity_on_the_returned_host` asserted the bug: it
  now reports the absence first, as an agent does.
