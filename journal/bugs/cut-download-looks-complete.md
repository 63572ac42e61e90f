# A cut download looked complete behind an HTTP/1.0 proxy

Found by a model that wrote none of the code, testing the E2B adapter with the Python SDK.

## How it showed

Behind nginx with its default settings, `files.read` of 200 MiB returned about 2 MB without an error after a pause or a restart.

## Cause

The response had no length, so the close of the connection delimited it, and the server closed normally after a body error.

## Fix

Every server sets `SO_LINGER` to 0 when it receives an HTTP/1.0 request, and clears it in the shutdown that follows a complete
response. Any other end resets the connection, including the death of the process. This covers guest ports, native requests and
older guest agents.

A `Content-Length` from the guest agent was tried too, and [taken out](read-of-shorter-file-fails.md).

## Tests

`only_a_complete_http_1_0_response_ends_with_a_normal_close` and the
case `e2b/truncated_download_looks_complete`.
