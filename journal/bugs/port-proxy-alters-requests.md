# The port proxy changed requests

Found by a model that wrote none of the code, testing the E2B adapter with the Python SDK.

## How it showed

A server in the guest did not receive `X-API-Key`, `X-Access-Token`, `X-Forwarded-Host` or the chunked body of a GET. A path with
`%E9` gave 502.

## Cause

The adapter removed the first two by name, and used the third to carry `Host`. hyper sends no body of unknown length with a GET
unless `Transfer-Encoding` is set. The routes' extractor decoded the guest's path.

## Fix

The adapter removes those headers only if they hold its own key or token, and carries `X-Forwarded-Host` under another name, which
a new agent restores. A chunked request stays chunked. The session id is taken from the raw path.

## Tests

`guest_port_receives_the_application_headers_and_no_credential`, `chunked_get_stays_chunked`,
`guest_path_that_is_not_utf8_reaches_the_guest`, and the cases `sdk/port_proxy_drops_headers` and
`e2b/port_proxy_alters_requests`.
