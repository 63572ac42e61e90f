# A router and the CLI fail a reply above 64 MiB although its request was applied (open)

A model that read the code named it, and another showed it on real processes.

**Symptom.** A request for 600 idle forks of a session with the largest network policy created them all. The router answered 503, and `session fork` exited with 3 at its timeout. With 300 forks both succeed.

**Cause.** The reply repeats the policy for each fork. The router and the Rust client buffer it, up to their `MAX_RESPONSE_BYTES`. A batch has the same limit, which was not shown.

**No fix was tried.** The router could stream the reply, and the client could derive its limit from the number of ids.

**Test.** `region/large_fork_reply_fails_after_commit`, an expected failure. Its control passes.
