# Output that no client had counted as delivered

Found by models that wrote none of the code, testing the E2B adapter.

## How it showed

`commands.connect` skipped output without a notice: after a proxy in front of the adapter had closed the first stream, after an
adapter had stopped with its connections open, and right after a disconnect through another adapter (156 of 51,759 lines).

## Cause

A new stream started after all that was sent on a stream that looked open. The adapter confirmed every close as a disconnect.

## Fix

A new stream starts at the confirmed offset. If an earlier stream is open, it first waits up to 1 s for that stream's confirmation.
A command without input is never confirmed, so each of its streams has the whole retained output. Small writes are merged into
events of up to 32 KiB, so that a repetition is short. [The decision](../command-output-retention.md) has the options, and shows why a
proxy's close still loses output of a command with input.

Cost: a second client, and a reconnecting client of a command without input, get up to 1 MiB again, and the notice of discarded output
if the command has printed more. The first output of a second client of a command with input can take 1 s.

## Tests

`output_of_a_stream_that_is_still_open_is_repeated`, `confirmation_that_follows_the_next_connect_sets_its_start`,
`every_stream_of_a_command_without_input_has_all_output`, and the cases `e2b/proxy_close_loses_command_output`,
`e2b/stopped_adapter_loses_command_output` and `e2b/connect_through_other_adapter_skips_output`.
