# A brief loss of requests makes a slow delete time out

Found by a model that wrote none of the code, testing a7dd28c7. It is a gap in that fix: 6bef542a fails too.

**How it shows.** With one coordinator URL, requests get no reply for 4 s, and a delete takes about 7 s. `session delete` exits with 3
after 30 s. Its attempts start at 0, 0.4, 0.8, 1.2, 1.6, 2.0 and 2.4 s, and then every 5 s. Without a loss it also opens the first seven.

**Cause.** With one target, `HedgedCall::compute_hedge_time` counts an attempt as a repeat only once all slots are taken. So the five
added slots fill at the hedge delay instead of `repeat_delay`, and each later repeat cancels the one before it.

**Fix.** With one URL, a delete's hedge delay is its `repeat_delay`. `HedgedCall` is unchanged, because the store's reads use it too.

**Test.** The case `operator/brief_request_loss_times_out_slow_delete`.
