# `stream_input` to an ended command reported an unreachable sandbox

Found by a model that wrote none of the code, testing the E2B adapter with the Python SDK.

## How it showed

Most calls with megabytes of input raised `SandboxUnreachableException` instead of the agent's error.

## Cause

The agent answered without reading the body. The reset that followed made process 1 drop the response.

## Fix

It discards the rest of the body for up to 30 s first, as an upload does.

## Tests

`refused_input_stream_is_read_to_its_end`, and the case `e2b/stream_input_error_reports_unreachable`.
