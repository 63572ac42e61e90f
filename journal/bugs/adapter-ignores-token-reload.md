# The adapter kept a revoked key after a reload

Found by a model that wrote none of the code, testing the E2B adapter with the Python SDK.

## How it showed

After `SIGHUP` it logged `credentials reloaded`, accepted the old key and refused the new one.

## Cause

The token was read once, at the start.

## Fix

A reload builds a new router from the current token. The id of an idempotency key still derives from the API key, so a repeat
across a rotation makes a second sandbox.

## Tests

`sighup_replaces_the_api_key_and_keeps_the_cached_bindings`, and the case `e2b/adapter_ignores_token_reload`.
