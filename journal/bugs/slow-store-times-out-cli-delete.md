# The client abandons every attempt of a slow delete

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** With 6 s of latency for each GET and PUT, a `DELETE` gave 204 after 18 s, and `session delete` exited
with 3 after 30 s.

**Cause.** `Client::delete_session` uses `Latency::Consensus`, so its attempts end after 5 s and 10 s, and the third has
15 s left. A tombstone takes three sequential requests to the store, and each attempt repeats them.

**Fix.** An attempt of a delete may last as long as the call. Hedged attempts still reach the other replicas if one is silent. `Latency::Restore` was rejected, because a delete would then wait ten minutes in a store outage.

**Test.** The case `operator/slow_store_times_out_cli_delete`.
