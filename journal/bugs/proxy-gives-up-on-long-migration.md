# The proxy did not repeat a request that a long migration had held (fixed)

A model found it by reading. A host holds a request for 15 s of a migration's last round, and then refuses it with `not_serving`. The coordinator's proxy
repeated only after `stale_epoch`, so a caller without retries got 409, against the manual.

**Fix.** After that refusal the proxy waits for the end of the migration, and sends its copy once, to the new binding or, after an abort, to the same one.
A longer hold on the host would give direct callers a timeout with an unknown outcome, instead of a refusal.

**Test.** `proxy_delivers_a_request_whose_hold_ends_before_the_last_round`.
