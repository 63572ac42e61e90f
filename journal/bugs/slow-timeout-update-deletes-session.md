# A timeout ran out while the call that set it waited for the store

Found by a model that compared each kind of use with each step of an expiry.

**How it showed.** During a store outage of 12 s, a client set a timeout of 11 s. It got 200 at the outage's end, and the session was deleted within 8 s (R42).

**Cause.** The host counted from the commit, and the reply waited for the archive. Only resumes, forks and named snapshots postponed an expiry while they waited, only for an `idle` session, and not once its timeout had elapsed.

**Fix.** One layer postpones the expiry while an update of the timeout or the expiry, a checkpoint, a fork or a named snapshot is open for over 250 ms, and again at its end. A session whose timeout has elapsed is postponed too.

**Cost.** Two more commands for each such call, and one for each quarter of the period or 5 s that it lasts.

**Tests.** `timeout_starts_when_its_slow_update_returns`; the case `lifecycle/slow_timeout_update_deletes_session`.
