# The former bucket was confirmed without the hosts that knew of the move

Found by a model that wrote none of the code, testing the fix of restores into the former bucket. Three variants are fixed here. The fourth stayed open until a move needed a seal.

**How it showed.** A backup from before a move was restored with the former bucket, which most hosts had too. The rollback
lacked a saved write. The hosts then trusted the id of that restore, so the restore with the right bucket waited for its marker.
With that marker written, it ended, and the read was stale again.

| Variant | Cause | Fix | Case in `operator/` |
|---|---|---|---|
| The only informed host answers after 2 s. | A host outside the majority was skipped after that timeout. | Every host with a lease must answer. | `slow_host_is_skipped_after_restore` |
| The replicas first start without `--restore`. | A host that registered in the new cluster dropped the id. | `log-position` keeps the ids of three other clusters too. | `new_cluster_erases_trusted_store_id` |
| Every informed host is off. | No running node and no object of the former bucket knows of the move. | The move is recorded in the former bucket. | `uninformed_hosts_confirm_former_bucket` |
| The same, and the former store is off from the move until the replicas are lost. | The record cannot be written. | None | `unrecorded_move_confirms_former_bucket`, which passes since a move needs a seal |

**The move record.** The state has the former addresses. Once its binding is committed, the proposer writes `moves/STORE` to each, with its
new credentials, if that store has the former marker. A confirmation treats the id like one that a host trusts: it needs its marker.
So a store that only changed its address passes, and the written marker still gives up a lost bucket. A binding during a recovery
writes no record, because the backup's addresses may be those of the right bucket, or of a cluster that still runs.

**The fourth variant.** There is no record if the former store is unreachable or refuses the new credentials, if the proposer stops before
the PUT, or if a restore made the move. The backup, the former bucket and the running hosts are then what they would be had the cluster
never moved. Waiting for every host of the backup, until the operator gives it up, was not built. Each restore after the loss of a host
would need a manual step, `expired-host-blocks-save-after-restore.md` would return, and a host that joined after the backup would be missed.

The operator can prevent it by deleting the markers from the former bucket after a move, or by starting all hosts before a restore.

**Cost.** A host that holds a lease, but that the replicas cannot call, blocks the confirmation until it is repaired or stopped.
A host forgets the id after it has registered in four other clusters. A confirmation needs one more listing, and after a move the former
endpoint receives requests that are signed with the new credentials. With a record that the backup does not know, that listing and one GET for each
such record must end within 10 s together.

**Test.** Besides the cases, `restore_waits_for_the_trusted_store_id_of_each_host_with_a_lease` and
`move_record_refuses_the_former_bucket_although_no_running_host_knows_of_the_move`. The tests of what hosts know run without a move record.
