# Failing `swarm` seeds after migrations, tenants and pins

Found and diagnosed by a model that wrote none of the code. A seed replays only on its commit, which is d3c6a4d8 unless another is named.

| Release build | New seeds, from 4000000 | Failed |
|---|---|---|
| d3c6a4d8 | 22,339 | 17 |
| 324691e7, with the fixes below but the last | 2,889 | 2 |
| 1692c5f8 | 4,396 | 3 |

The goal of 100,000 was missed, because the sweep ran at idle priority on a saturated machine.

## Closed

| Seeds | Check | Cause | Change | Test |
|---|---|---|---|---|
| 4004039 | `needless_loss` | [A loss](recovery-adopts-aborted-destination.md) | | |
| 4008886 | `rollback_after_call_returned` | A hedged attempt of a resume read a loss and accepted it for the automatic policy. Meanwhile the delayed reply to the first attempt ended the call, with the lost VM's binding. | The client repeats a call whose reply has a lower epoch than a loss that it has read | `resume_returns_no_delayed_binding_whose_loss_it_has_read` |
| 4003027 | `not_settled` | The archive's writer stopped, and its successor adopted an end that was 74 segments old from a replica that had been paused. It then found and checked them one by one, at about 1 s each. No eviction could end meanwhile. | After three segments of another writer, a writer searches for the end | `writer_with_an_outdated_end_skips_the_segments_of_its_predecessor` |
| 4001059 | The operator's `fleet store open` was refused | On a store without conditional PUTs, a paused writer replaced the seal while the request searched for it (inferred from the times) | It searches twice | Only that seed, whose trace also changed with the row above |
| 4007638 | The same | A slow duplicate of the request missed a snapshot that was collected after the first had opened the timeline | A request whose timeline has been replaced succeeds | None |
| 4002784, 4003730, 4007970 and five more | `rollback_to_damaged_snapshot` | The checker. The VM was gone and its host confirmed as lost, so the rollback rightly skipped the read of its snapshot. | The check exempts a VM that had crashed when its host was confirmed | Four of the seeds were run again, and pass. Of the other four it is known only that they have a `confirm-lost`. |
| 4021679 | `not_resumable` | The simulated operator repeated a stale consent after `stale_epoch`, but not after `rollback_required` | It repeats it after both | None |
| 4029566 at 1692c5f8 | `good_copy_not_saved` | A loss. The source of a migration was configured with a former bucket, and its read-back passed there. The cluster's bucket had that pack damaged, and the source was retired with its intact pages. | A source answers no round unless its store has the current marker and has missed no challenge. A copy with the current marker is only known once the host's first report has started a challenge. | That seed, which failed at the same step before the change; `source_with_a_copy_of_the_bucket_hands_no_vm_over` |

## Open

None of these has a directed test. Since then, 6c925d99 has [fixed the possible loss](pin-released-by-bucket-copy.md), and failures of the first two kinds [were traced](swarm-seeds-of-the-final-code.md) on later seeds.

| Seeds | Check | Cause |
|---|---|---|
| 4017149, 4022099; 4025979 at 324691e7; 4030619 at 1692c5f8 | `not_recovered` | The recovery stays in `Fencing` for 23 s or more after the last fault, and misses its bound. Three of the four were seen to continue. The slow step was not identified; [seed 3001389](swarm-seeds-after-the-archive.md#open) is probably the same. |
| 4015629; 4029409 at 1692c5f8 | `needless_expiry` | After a recovery the agents exit and register again. With leases of about 1.2 s, the former incarnation's lease expired meanwhile, and its sessions became `unreachable`. The default lease is 120 s. |
| 4026749 at 324691e7 | `not_resumable` | The fault generator, as in [seed 2000459](swarm-operator-errors-in-recoveries.md). All nodes recovered in a copy of the bucket, and rightly refused the original when the fault ended. |
| None; found by reading | | **A possible loss** remains of seed 4029566. A host forgets a missed challenge after 600 s or a restart, and only a report starts another. A copy with the current marker passes the source's check meanwhile. The fix is to require a found challenge before the handover, as for an eviction. |
| 5000569, the only failure of 1,200 seeds at 62ec7ba9 | `not_resumable` | A resume was refused with `rollback_required` just after a lost host had registered again and the session's epoch had risen. It resembles seed 4021679, and was not traced further. |
