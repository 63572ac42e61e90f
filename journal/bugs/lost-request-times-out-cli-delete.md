# One lost request makes a delete time out

Found by a model that wrote none of the code, testing the [fix for slow deletes](slow-store-times-out-cli-delete.md).

**How it showed.** The client had one coordinator URL, a delete took 2.4 s, and the first request got no reply. `session delete` exited
with 3 after 30 s and 31 attempts, although the session was deleted. cf048861 exits with 0 after 7 s.

**Cause.** With `Latency::Store` the first attempt stays open for the whole call. `HedgedCall::admit_attempt` replaces the only other
one after each `repeat_delay` of 1 s.

**Fix.** A delete is repeated after each `attempt_timeout`, and five more attempts stay open. The longer delay alone would still cancel the repeats of a delete that takes over 5 s. The cost: with one URL, a lost request is repeated after 5 s instead of 1 s.

**Test.** The case `operator/lost_request_times_out_cli_delete`.
