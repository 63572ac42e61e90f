# A late duplicate of `allow_rollback` accepted a later loss

- **Found by** a model that wrote none of the code, testing the clients through proxies that delay requests.
- **Symptom.** `session resume --allow-rollback` on a healthy session returned through its hedge. The delayed first
  attempt arrived after a VM's exit, or during a partition, and rolled back writes that were acknowledged after the
  command had exited.
- **Cause.** A consent names an epoch, but a VM's exit and a lease's expiry kept the epoch. The test load avoided the
  request on purpose, and the checker counted it as a permanent consent.
- **Fix.** From rules version 4, the epoch rises in the command that takes a leased VM from its session without saving it
  (`fence_earlier_resumes`). An exited VM's last snapshot is recorded before its exit is, so it is not affected.
- **Cost.** A client must read the session, or the refusal's message, before it consents. An `evict` or `checkpoint` with
  the lost binding's epoch gets `stale_epoch`. Existing tests that named epochs after a loss expect one more.
- **Rejected.** Raising the epoch only after a consent that was not needed: a consent whose only attempt is delayed would
  still accept a loss that its sender never saw. Raising it whenever `rollback_required` becomes true: a consent for a
  `snapshot_corrupt` session would be voided by the verification that the same request starts.
- **Tests.** `machines/resumes.rs`, `orderings/duplicates.rs`, the planted bug `r7_loss_keeps_epoch`, and the cases
  `clients/late_duplicate_rolls_back_later_writes` and `clients/late_duplicate_hides_vm_exit`.
