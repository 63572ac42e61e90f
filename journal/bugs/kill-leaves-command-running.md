# `kill` left a command running, and a terminal outlived its shell

Found by a model that wrote none of the code, testing the E2B adapter with the Python SDK.

## How it showed

`kill` of `timeout 600 make | cat` returned `True`, but the worker continued and `wait` hung. A terminal with a background job
never ended. A blocked `pty.send_stdin` outlived its terminal, and the agent spun.

## Cause

Signals went to one process group. A command ended only when its outputs were closed, and its end did not cancel a write.

## Fix

Signals go to every group of the command's session. A terminal's jobs get `SIGHUP` instead, so that one under `nohup` keeps its
work. A terminal or a killed command ends when its first process exits, after its buffered output has been copied, and that
cancels writes.

The agent now reaps that process at once, and gives the status to process 1 for the next agent.

## Tests

`kill_ends_every_process_group_of_a_command_and_awaits_no_daemon`, `terminal_and_its_blocked_input_end_with_its_shell`, and the
cases `e2b/kill_leaves_command_running`, `e2b/terminal_background_job` and `e2b/terminal_input_outlives_command`.
