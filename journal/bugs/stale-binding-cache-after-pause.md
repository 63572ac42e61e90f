# Without a quorum, a paused sandbox counted as running

Found by a model that wrote none of the code, testing recent changes to the E2B adapter and the guest agent.

## How it showed

In a quorum loss of 4 s, `is_running` returned `True` for a paused sandbox, and an upload of 200 kB to one failed.

## Cause

The adapter's [session cache](quorum-loss-stops-guest-requests.md) does not learn of a pause. `/health` trusted its entry, and a body
that cannot be repeated was sent to the outdated binding.

## Fix

A guest request uses a cached binding only after a probe has shown that its host serves it. Otherwise it waits for the coordinators.
`/health` does not use the cache, because that probe is activity. Cost: without a quorum, each guest request is preceded by another,
and `is_running` waits or fails.

## Tests

`cached_binding_of_a_paused_sandbox_gives_no_answer`, and the case `e2b/stale_binding_cache_after_pause`.
