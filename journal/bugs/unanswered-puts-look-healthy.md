# A store that answers no PUT looks healthy

**Found by** the model that fixed `stalled-store-raises-no-alert.md`. Another model then showed it on real processes.

**How it showed.** With a PUT latency of 600 s, a session was `evicting` for 65 s. Its host was `healthy`, `fleet status` exited
with 0, and the dashboard did not mention the store.

**Cause.** A host is `store_unreachable` only if it cannot read the cluster marker, and `write_denied` only after a denial. Only
the alert `SandplaneStoreErrors` reads the age of an open PUT.

**Open.** No fix was tried.

**Test.** The case `operator/unanswered_puts_look_healthy`, an expected failure.
