# A listing of several pages blocks a rollback on a slow store

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** After a restore, with 6 s of latency for each GET, three rollbacks of a session with 1,042 objects
got 503. One with 102 objects succeeded.

**Cause.** `list_session` in `crates/control/coordinator/src/recovery.rs` applies one `STORE_TIMEOUT` to all pages, and
each retry starts at the first page.

**Fix.** The timeout starts again if a page has arrived since it last started.

**Test.** The case `recovery/long_listing_blocks_rollback`.
