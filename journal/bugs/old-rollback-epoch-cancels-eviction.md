# A resume with the epoch of an old rollback cancelled an eviction

- **Found by** a model that wrote none of the code, testing the HTTP API.
- **Symptom.** `{"allow_rollback": true, "epoch": 1}` got 200 at epoch 3, cancelled the eviction and returned a binding.
- **Cause.** To let a repeat join its rollback, `resume` skipped the epoch check for the whole life of the VM, and then
  ran the ordinary transition.
- **Fix.** From rules version 4, a repeat changes nothing, and is accepted only while the VM starts or serves the epoch
  that the rollback produced. The coordinator no longer turns a repeat into a plain resume when an eviction overtakes it.
- **Cost.** A call whose first attempt was applied and then overtaken by an eviction ends with `stale_epoch` and an
  unknown outcome.
- **Tests.** `repeated_rollback_joins_only_the_binding_that_it_produced`, the planted bug
  `r7_rollback_epoch_stays_valid`, and the case `clients/old_epoch_rollback_cancels_eviction`.
