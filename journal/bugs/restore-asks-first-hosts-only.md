# A restore depended on the 15 hosts whose ids sort first

Found by a model that wrote none of the code, testing the fix of `former-bucket-needs-no-confirmation.md`.

**How it showed.** With the first 8 of 19 hosts cut off from the store, a recovery never ended. The same 8 could have confirmed a former
bucket against all other hosts.

**Cause.** Each attempt asked the same 15 hosts.

**Fix.** The replica asks all hosts that hold a lease, 256 at a time, until more than half have confirmed. A host retries a failed read of the
marker: one error counted against the store, and `failed_store_requests_restart_no_step_of_the_recovery` had passed only by its seeds.

**Rejected.** A random sample for each attempt: the attempts repeat, so a minority would confirm a former bucket in the end.

**Cost.** One call and one GET for at least half of the hosts in each restore, and for all in each attempt that fails. Each 256 hosts that
do not answer, or whose store fails, add up to 10 s. After a recovery without hosts, each create, delete and rollback is such an attempt until one succeeds.

**Tests.** `restore_needs_a_majority_of_all_hosts_whatever_their_ids`; the case `recovery/restore_asks_first_hosts_only`.
