# Hosts that a move had overlooked confirmed the former bucket

Found by a model that wrote none of the code, testing backup, restore and rolls.

**How it showed.** A move overlooked two of three hosts, and a backup from before it was restored with the former bucket.
The recovery ended, and the rollback lacked a saved write. The second restore, with the right bucket, adopted that VM and
saved it over the newer snapshot.

**Cause.** A majority of the hosts confirmed the store. No host kept what it had learned of the move.

**Fix.** A heartbeat reply says whether its store id is trusted, that is, not one of a recovery or still unconfirmed. The agent
keeps the latest trusted id in `log-position`, whether or not it has found the marker. After the majority has confirmed, the
replica asks each host with a lease for that id, and refuses while its own store lacks one of those markers. So the overlooked
hosts show the move even if every other host is off. A store that `--accept-empty-store` has bound skips the check.

**Rejected.**

- Any denial refuses: one misconfigured host would block each restore, and a silent one would still prove nothing.
- Keeping only an id whose marker the host has found: the overlooked hosts would know nothing.
- Keeping every announced id: that of the mistaken restore would then refuse the right bucket.
- Ignoring ids below the backup's: a restore takes the generation back, so the order says nothing across restores.

**Cost.** One more call to each host with a lease, and about three GETs, in each confirmation.
A restore into an outdated copy of the bucket waits until the operator writes the missing marker. The heartbeat reply and
`log-position` have one more field.

**Not covered.** No host with a lease has learned the later id and kept it: each was off since the move, or has lost its disk.
See `uninformed-hosts-confirm-former-bucket.md`.

**Tests.** `hosts_that_a_move_has_overlooked_do_not_confirm_the_former_bucket`, `written_marker_gives_up_the_bucket_that_the_hosts_know`,
`restore_into_an_accepted_empty_store_needs_no_marker_that_the_hosts_know`; the case `operator/host_majority_confirms_former_bucket`.
