# A slow store allowed no delete, create or rollback

Found by a model that wrote none of the code, reading the fix of `slow-store-refuses-template.md`. The rollback was found in the
search for the same mistake.

**How it showed.** With a GET latency of 6 s, every delete got 503, and the session's objects were never collected. After a restore,
every create and every rollback got 503 too. With 3 s all succeeded.

**Cause.** A tombstone and a note are written between two reads of the marker. The three requests shared one timeout of 10 s, and each
retry started again. The lookup of a tombstone had 5 s, which also covered the challenge of a replica with an unrecorded address.

**Fix.** Each of the three requests has 10 s, and so has the lookup. The challenge, a PUT and a GET, has 20 s of its own.

**Rejected.** One longer timeout, as for templates, would delay the 503 of a delete in an outage beyond the client's 30 s.

**Cost.** In an outage, a create that needs a lookup gets its 503 after 10 s instead of 5 s, and a delete on a replica with an
unrecorded address after 20 s instead of 10 s.

**Limits.** A store that needs over 10 s for one request still counts as down. The client's longest attempt at a delete lasts about
15 s: with a GET latency of 9 s the API answered 204, but `session delete` reported an unknown outcome.

**Examined and unchanged.** A record's hint has 60 s for its retry. A listing of one session shares 10 s among its pages, and the
search for an unlisted manifest among its hint and one GET; no case reached a second request there.

**Tests.** `crates/testing/sim/tests/recovery/slow_store.rs`; the case `recovery/slow_store_refuses_deletes`.
