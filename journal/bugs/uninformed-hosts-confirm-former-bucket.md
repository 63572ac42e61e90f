# The former bucket was confirmed without the hosts that knew of the move

Found by a model that wrote none of the code, testing the fix of restores into the former bucket. Two variants are fixed, and **one is open**.

**How it showed.** A backup from before a move was restored with the former bucket, which most hosts had too. The rollback
lacked a saved write. The hosts then trusted the id of that restore, so the restore with the right bucket waited for its marker.
With that marker written, it ended, and the read was stale again.

| Variant | Cause | Fix | Case in `operator/` |
|---|---|---|---|
| The only informed host answers after 2 s. | A host outside the majority was skipped after that timeout. | Every host with a lease must answer. | `slow_host_is_skipped_after_restore` |
| The replicas first start without `--restore`. | A host that registered in the new cluster dropped the id. | `log-position` keeps the ids of three other clusters too. | `new_cluster_erases_trusted_store_id` |
| Every informed host is off. | No running node and no object of the former bucket knows of the move. | None | `uninformed_hosts_confirm_former_bucket`, an expected failure |

**The open variant.** The backup, the former bucket and the running hosts are exactly what they would be had the cluster never
moved, and had the informed host failed for good. A restore must end in that case, so no check of those inputs can refuse this
one. Two designs add an input; neither was built:

- Wait for every host of the backup, until the operator gives it up. Each restore after the loss of a host would need a new
  manual step, and a host that joined after the backup would still be missed.
- Write a note of the move to the former bucket. The replicas have only the new bucket's settings by then, and the former one
  may be unreachable.

The operator can prevent it by deleting the markers from the former bucket after a move, or by starting all hosts before a restore.

**Cost.** A host that holds a lease, but that the replicas cannot call, blocks the confirmation until it is repaired or stopped.
A host forgets the id after it has registered in four other clusters.

**Test.** Besides the cases, `restore_waits_for_the_trusted_store_id_of_each_host_with_a_lease`.
