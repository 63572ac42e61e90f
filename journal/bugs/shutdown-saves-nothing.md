# A machine's shutdown lost the unsaved work of its VMs

Found by a model that wrote none of the code, reading the unit.

**How it showed.** systemd stopped the agent, which keeps its VMs, and later killed those. Their sessions needed a
rollback, or were dead.

**Cause.** Nothing told the agent that a stop was the last one, and its token cannot drain a host.

**Fix.** `ExecStop` sends SIGUSR1 if `systemctl is-system-running` says `stopping`, and waits for the exit. The agent
sets `is_shutting_down` in its inventory, which is committed and drains the host. A registration clears the inventory,
so the host needs no undrain, and an operator's drain is untouched. The unit also gained the group `kvm`.

| Other option | Why not |
|---|---|
| `fleet drain` in `ExecStop` | Puts the operator's token on every host, and the host returns drained |
| A last checkpoint | The guest keeps writing, and the exit still needs a rollback |
| `KillSignal` with `RestartKillSignal` | An upgrade stops the agents while the coordinators are down, and would hang |

**Cost.** A shutdown takes as long as a drain, and 25 minutes without the quorum or the store.

**Test.** `unit_saves_the_vms_at_a_shutdown_and_keeps_them_at_a_restart` runs the unit's command with a stub of
`systemctl`. `systemd-analyze verify` accepts the unit, but no real shutdown has run it.
