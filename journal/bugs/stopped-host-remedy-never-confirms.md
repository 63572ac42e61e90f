# A host with a replaced store id blocked the confirmation after a restore

Found by a model that wrote none of the code, testing the fix of restores into the former bucket. A regression of that fix.

**How it showed.** The only host had been off since before an `--accept-empty-store`. It stayed off during a restore, as the
documented remedy said. After its return each create got 503.

**Cause.** The host knew an id whose marker was lost with the earlier bucket. It learns a new id only after the confirmation,
which that id prevented.

**Fix.** The state keeps the ids that its bindings have replaced. Such an id is in the backup's past and shows no later move,
so the check ignores it. The remedy is no longer needed.

**Rejected.** Comparing generations, which a restore takes back. Skipping the check once the recovery has ended, which would
confirm the former bucket whenever the hosts start late.

**Cost.** The unreleased format version 4 has one more field, which grows by one id with each move, restore or acceptance.

**Tests.** `host_that_was_off_since_before_an_accepted_store_confirms_a_restore`; the case `operator/stopped_host_remedy_never_confirms`.
