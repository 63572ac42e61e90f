# A recovery reverts an idle timeout that was not archived (open)

A model that checked the changed tests found that the case had been removed while its steps still failed.

**Symptom.** An idle timeout of one day was confirmed during a store outage. The replicas were lost before the store returned, and the recovered session had no timeout of its own.

**Cause.** The reply does not wait for the archived log, unless the call keeps a session from expiring. The manual states that limit. A reverted timeout changes only when the VM is evicted.

**No fix was tried.** Waiting for the archive would fail every such call during a store outage.

**Test.** `recovery/restore_reverts_idle_timeout_without_hint`, an expected failure. `idle_timeout_in_the_tail_reverts_and_no_data_is_lost` checks that nothing else is lost.
