# Agents that started late in an upgrade caused a rollback offer

Found by a model that wrote none of the code, reading the upgrade steps.

**How it showed.** An upgrade stops all agents. 123 s after the new coordinators' start, the sessions of a host whose
agent had not started were `unreachable`, and a client that accepted the rollback lost writes that were intact.

**Cause.** The leader took the silence that the upgrade itself requires for a fault.

**Fix.** The switch to version 4 of the rules marks each host's incarnation. Leases up to it become `suspect`, and skip
`expired`: they end at `host_lost_timeout` or `confirm-lost`. The mark survives the next registration, or the old
lease would expire between that and the first report of the VMs. No timeout at all would break the settling bound.

**Cost.** The sessions of a host that dies in the upgrade wait 10 minutes for a rollback, not 2. So does the
restore of an earlier release's backup for a host that never returns. `confirm-lost` ends both.

**Test.** `lease_of_an_earlier_release_does_not_expire_before_the_host_is_lost`.
