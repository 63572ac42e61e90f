# A command's output and exit code were lost while no client was connected

Known from the documents, and reproduced by a model that wrote none of the code.

## How it showed

A drain or a restart of the host agent cut a command's stream. `commands.connect` then lacked lines, or gave "not found".

## Cause

The agent passed output only to current subscribers, and removed a command when it ended.

## Fix

Output goes to a bounded log in a memory file, of which process 1 keeps a copy, and ended commands are kept. [The
decision](../command-output-retention.md) has the options, the cost and what remains.

## Tests

`crates/guest/guest-agent/tests/agent/output.rs`, `output_and_exit_code_that_no_client_has_survive_a_restart`,
`command_stream_is_confirmed_only_after_a_disconnect_of_its_client`,
`test_output_is_continued_after_a_disconnect_and_repeated_after_a_pause` and the case `sdk/command_output_lost_on_restart`.
