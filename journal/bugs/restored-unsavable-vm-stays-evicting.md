# An unsavable VM stayed evicting after a restore from a backup

**Found by** a model that wrote none of the code, testing a bad sector together with a restore.

**How it showed.** The adopted VM had an unsaved page on a bad sector. Its session was `evicting` 60 s after a drain.

**Cause.** The eviction of a recovered session never gave up. Each such session needs a resume with `allow_rollback`, and for an
unsavable VM that would have meant its destruction.

**Fix.** The eviction gives up. The first acceptance returns to the VM, as for any adopted VM, and only a later offer can discard it.
While a restarted agent has yet to find the VM, the acceptance gets 503.

**Cost.** A session can be `dead` with `vm_unsavable` and have `rollback_required`.

**Tests.** `eviction_of_an_unsavable_adopted_vm_ends_and_the_acceptance_returns_to_that_vm`, and the case
`disk/restored_unsavable_vm_stays_evicting`.
