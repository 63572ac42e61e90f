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

The guest agent also sends `Content-Length` ([how it is determined](read-of-shorter-file-fails.md)). Cost: a download
ends at the size that the file had at its start, and one of 1 MiB or more fails if the file shrinks.

## Tests

`only_a_complete_http_1_0_response_ends_with_a_normal_close`, `download_declares_its_length_unless_the_file_reports_none`, and the
case `e2b/truncated_download_looks_complete`.
