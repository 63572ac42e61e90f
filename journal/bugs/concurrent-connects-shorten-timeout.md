# Concurrent `connect` calls shortened a timeout

Found by a model that wrote none of the code, testing the E2B adapter with the Python SDK.

## How it showed

`connect(timeout=3600)` and `connect(timeout=10)` on a paused sandbox left 10 s in a third of the rounds.

## Cause

Each set its timeout and then resumed. The second still saw a paused sandbox, and overwrote the first.

## Fix

After the resume, each call writes the larger of the current timeout and its own. It writes even an unchanged value, because the
new generation voids a late write of a call that saw the sandbox paused. Cost: one more commit for a `connect` with a timeout.

## Tests

`connect_voids_the_timeout_of_a_concurrent_one_that_found_the_sandbox_paused`, and the case
`e2b/concurrent_connects_shorten_timeout`.
