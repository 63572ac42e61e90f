# A recovery replaced a live VM with the destination of its aborted migration

Found by a model that wrote none of the code, in `swarm` seed 4004039 at d3c6a4d8. **Unsaved writes were lost without a rollback's consent.**

**How it showed.** The agent of a migration's destination restarted, which aborted the migration. All replicas were lost before the new agent had destroyed
the half-restored VM. The recovery activated that VM and destroyed the source. The monitor noticed only at the next recovery, 58 s later, as `needless_loss`.

**Cause.** An agent said `may_have_run` of each VM that it had inherited, unless it had inspected it, and it inspects no retired VM. The recovery adopts a VM that
may have run and whose id exceeds the archived epoch. Before migrations, no VM that the archive had retired had such an id.

| Option | Verdict |
|---|---|
| Adopt no VM that the archived record has retired | Fixes this seed, but not a VM that has left the record with its lost host |
| Inspect inherited VMs before the answer | A stalled driver would block the recovery, or bring back the guess |
| **Say `may_have_run` only of this agent's activations** | Only an agent whose registration is archived is a witness. Each activation under an earlier agent precedes that entry, so the guess was never needed. |

**Tests.** `destination_whose_agent_has_restarted_does_not_replace_its_source`, with the planted bug `r34_recovery_adopts_inherited_vm`. The monitor's new
`unactivated_vm_recovered` reports that seed at the recovery's conclusion.
