# A repeated `kill` reported a missing sandbox whose VM still served

Found by a model that wrote none of the code, testing the E2B adapter with the Python SDK.

## How it showed

With the host cut off, the first `kill` gave 503 and the second `False`, while the VM kept answering.

## Cause

The adapter answered 404 for a deleted session without repeating the delete, which is what waits for the host.

## Fix

It repeats the delete, and answers 404 only after that has succeeded.

## Tests

`repeated_kill_fails_while_the_host_has_not_confirmed`, and the case `e2b/repeated_kill_reports_not_found`.
