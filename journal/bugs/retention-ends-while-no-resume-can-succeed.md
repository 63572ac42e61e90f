# A retention ends during an outage of all hosts, or of the store

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `lifecycle/retention_ends_while_no_resume_can_succeed`, showed it.

**Harm:** data loss. The session is deleted during the outage, after a whole retention in which it could not be resumed.

**Promise:** R42 ("could have been used").

**Trigger:** no host is available (default), and the client's retry interval exceeds the retention. Or (`--store`) the store is down, and the client waits for its return. A resume that was sent during the store outage kept the session.

**Runs:** hosts 2 of 2 fail, store 2 of 2; `--control` (a quorum outage of the same length) passes. **Former release:** fails too (hosts; store not run).

**Cause:** `crates/control/coordinator/src/controllers/availability.rs:80` counts the cluster as serving whenever it can commit.

**Fix:** the cluster [serves](../expiry.md#evidence-of-usability) only with a quorum read, a read of the store and a healthy host, and a host must answer just before the deletion.

**Tests:** the case; `orderings/expiry.rs`, `outage_of_all_hosts_or_of_the_store_ends_no_retention`.
