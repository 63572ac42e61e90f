# Failing `swarm` seeds after migrations, tenants and pins

Found and diagnosed by a model that wrote none of the code. The seeds replay at d3c6a4d8.

| Seeds | Check | Cause | Change | Test |
|---|---|---|---|---|
| 4004039 | `needless_loss` | [A loss](recovery-adopts-aborted-destination.md) | | |
| 4008886 | `rollback_after_call_returned` | A hedged attempt of a resume read a loss and accepted it for the automatic policy. Meanwhile the delayed reply to the first attempt ended the call, with the lost VM's binding. | The client repeats a call whose reply has a lower epoch than a loss that it has read | `resume_returns_no_delayed_binding_whose_loss_it_has_read` |
| 4003027 | `not_settled` | The archive's writer stopped, and its successor adopted an end that was 74 segments old from a replica that had been paused. It then found and checked them one by one, at about 1 s each. No eviction could end meanwhile. | After three segments of another writer, a writer searches for the end | `writer_with_an_outdated_end_skips_the_segments_of_its_predecessor` |
| 4001059 | The operator's `fleet store open` was refused | On a store without conditional PUTs, a paused writer replaced the seal while the request searched for it (inferred from the times) | It searches twice | Only that seed, whose trace also changed with the row above |
| 4007638 | The same | A slow duplicate of the request missed a snapshot that was collected after the first had opened the timeline | A request whose timeline has been replaced succeeds | None |
| 4002784, 4003730, 4007970 | `rollback_to_damaged_snapshot` | The checker. The VM was gone and its host confirmed as lost, so the rollback rightly skipped the read of its snapshot. | The check exempts a VM that had crashed when its host was confirmed | Those seeds pass |
