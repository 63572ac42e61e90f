# A host that was off during a restore into an accepted store blocked the next restore

Found by a model that wrote none of the code, testing the fix of `stopped-host-remedy-never-confirms.md`.

**How it showed.** The store id changed after a backup, and the bucket was lost. The backup was restored with
`--accept-empty-store` while one host was off. The restore of a later backup, with all hosts, waited for the marker of that host's id.

**Cause.** The state has only the replaced ids of its own history, and that id was issued after the first backup.

**Fix.** A host keeps, with its trusted id, the latest incarnation that has learned it. The restore of a backup with an accepted
store records that backup's counter floor. An id whose incarnation does not exceed it precedes the acceptance, and does not count.

**Rejected.** Ignoring every id from before a backup's counter floor: that backup may be of an unconfirmed restore into the former bucket.

**Cost.** One more field in the unreleased format version 4, in the host's reply and in `log-position`. An empty bucket has no
earlier counter floors, so the order of two restores into different buckets rests on the replicas' wall clocks.

**Tests.** `store_id_that_an_accepted_restore_has_discarded_blocks_no_later_restore`, and
`move_after_an_accepted_restore_refuses_the_former_bucket` for the opposite error; the case `operator/forgotten_store_id_blocks_restore`.
