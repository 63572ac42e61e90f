# A request whose client had vanished kept a sandbox running

Found by a model that wrote none of the code, testing the E2B adapter with the Python SDK.

## How it showed

After a client reset an upload that the guest did not read, or lost its network with an open WebSocket, the sandbox never paused.

## Cause

Under backpressure no hop reads its socket, so none saw the reset. Silent connections had no keepalive.

## Fix

Every server checks each connection's socket for an error, and sends keepalive probes, at a quarter of `--client-timeout` and at
least every 30 s.

## Tests

`a_handler_that_does_not_read_its_body_is_cancelled_by_a_reset`, and the cases `e2b/abandoned_upload_prevents_pause` and
`sdk/dead_websocket_peer_prevents_eviction`. Only the last covers the keepalive, because dropping a socket silently needs root.
