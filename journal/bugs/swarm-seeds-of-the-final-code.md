# Failing `swarm` seeds that were errors of the monitor

A sweep of 6176db35 failed six of about 16,000 seeds, and another model's sweep of 0cb8704b six of 40,000. That model traced all twelve. A sweep of e7ce248b failed two of 4,000.
Any change of simulated code changes what a seed does, so each fails only on its commit.

| Seeds | Check | Cause | Change |
|---|---|---|---|
| 6000359 | `answered_writes_not_saved` | The client had accepted a rollback, whose VM was activated, saved and evicted without having run. At a second recovery the monitor still compared the saved snapshot with the answers of the VM before it. | The monitor keeps an activated VM that wrote the recovered snapshot. |
| 6012990 | `drained_with_only_copy` | [It counted a released pin](monitor-counts-released-pin.md). This was first taken for a possible loss. | Corrected there |
| 6002559, 6015699, 6016019, 8003199 and three others | `not_recovered` | A replay lists the archive three times, one page at a time. These stores have slow pages, of two keys in the first six, and the bound omitted that. | The bound includes those requests, counted from the archive's keys. |
| 8001909 | `unbound_vm_can_run` | A replay's archive lacked the adoption of a VM, so the recovered session required a rollback while that VM ran on its former lease. Rollbacks wait for that lease's end, but the monitor allowed this only until it had checked the replay. | A session that requires a rollback or is dead may have such a VM until then. A deleted one may not, and no second VM may run. |
| 6001039 and three others | `needless_expiry` | The lease was under 2 s and the leader's clock 40% fast, so an agent's restart after a recovery outlasted it. | None. It was not seen after lease timers began to pause for a registration. |
