# The simulator's wrong store became the right one

**Found by** `swarm`, in 2 of 2,000 seeds. The product was right.

**How it showed.** P1 `saved_snapshot_not_restorable` at the first save.

**Cause.** The `WrongStore` fault gave every node the other store before the cluster was bound to any. A new cluster
takes the store of most replicas, so it saved there, while the monitor read the first store.

**Fix.** A fault that includes most replicas waits for the binding, and then lasts as long as before. A fault of one
replica still starts before the binding. No check has changed.

**Tests.** `wrong_store_fault_starts_before_the_binding_only_for_a_minority_of_replicas`. The order that `swarm` no longer
produces is in `cluster_that_first_started_with_another_store_does_not_adopt_a_later_one`.
