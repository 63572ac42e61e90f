# A host with another cluster's VMs got twice its `--max-vms`

Suspected by a model that read the code, and reproduced by the model that fixed it.

**How it showed.** All replicas started with empty directories. A full host's agent registered with the new cluster while clients
retried creates. The host then had 6 VM processes and a `vm_count` of 6 with `--max-vms 3`.

**Cause.** VMs without an assignment count from the agent's first inventory, which follows its first lease grant. A host waited for
that inventory only if the replicated state predicted such VMs, and it knows nothing of another cluster or host id.

**Fix.** The registration names the VMs that the agent has listed. If one has no assignment on that host, the replica proposes
`RegisterRestrictedHost`, and the host takes no VM before its inventory. It is a new command because releases have stored
`RegisterHost`.

**Rejected.** If every host waited, each restart of an agent would fail the restores that have no other host.

**Cost.** One key for each VM in the registration request, and none in the log. A host that has such a VM takes
VMs one grant and one commit later, so a restart of its agent fails the restores that have no other host. At first
[a directory was enough for that](stale-directory-fails-resumes.md).

**Tests.** `only_an_agent_that_has_listed_an_unassigned_vm_takes_no_vm_before_its_inventory`; the case `core/foreign_vms_exceed_capacity`.
