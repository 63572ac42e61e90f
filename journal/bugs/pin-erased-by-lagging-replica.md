# A lagging replica made hosts erase pins

- **Found by** a model that wrote none of the code, with `catalog/lagging_replica_purges_pins`: one slow link to a follower lost 1 to 5 sessions whose packs the store had damaged.
- **Cause:** the replica answered from its local state, and called a session without a record unneeded.
- **Fix:** the answer needs a record or a tombstone in linearizable, archived state ([design](../pin-evidence.md)). A linearizable read alone, the first guess, would still erase pins for a delete that a recovery undoes. It costs a read barrier when a cached session is deleted.
- **Tests:** `replica_that_has_not_applied_a_create_erases_no_pin`, `delete_erases_a_pin_only_once_it_is_archived`.
