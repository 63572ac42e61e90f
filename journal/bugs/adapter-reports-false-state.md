# The adapter reported a false state

Known from the documents, and reproduced by a model that wrote none of the code.

## How it showed

A sandbox whose host had died was `running` until its lease ended, and then `paused`. A stream that a pause had cut raised
`SandboxUnreachableException`. `symlink_target` was relative.

## Cause

The adapter mapped the coordinators' state to E2B's two. Its answer to `/health` lacked the words by which the SDKs recognize a
sandbox that does not run.

## Fix

`get_info`, `is_running` and `connect` request `/healthz` of a running sandbox's host, and fail after 10 s without an answer. They
also fail if a rollback is required. Asking the guest was rejected, because that is activity. Cost: one request for each call.
`list` had [the same bug](list-misreports-dead-host-sandbox.md). A link's target is resolved.

## Tests

`sandbox_whose_host_does_not_answer_is_not_reported_as_running`, `timeout_pauses_a_sandbox_and_only_kill_ends_it`, and the cases
`e2b/dead_host_sandbox_reports_running` and `e2b/paused_sandbox_reports_unreachable`. Two older tests expected the relative
target, and 200 from `get_info` when a rollback is required.
