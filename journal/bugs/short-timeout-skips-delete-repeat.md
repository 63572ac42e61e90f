# A delete with a short timeout does not repeat a lost request

Found by a model that wrote none of the code, testing c1055c72. It is a regression of that commit: d8eb9020 and cf048861 pass.

**How it showed.** With one coordinator URL, `session delete --timeout 5s` sends one request. If that is lost, it exits with 3
and the session remains. It reports the outcome as unknown, so the answer is not wrong.

**Cause.** With one URL, `HedgePolicies::new` in `crates/core/client/src/failover.rs` delays the first hedge by `attempt_timeout`,
which is 5 s whatever `timeout` is.

**Fix.** With one URL, the delay is at most a sixth of the call's timeout.

**Test.** The case `operator/short_timeout_skips_delete_repeat`.
