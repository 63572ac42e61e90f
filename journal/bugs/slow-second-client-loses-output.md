# A slow client lost output when its command had a faster one

Found by a model that wrote none of the code, testing recent changes to the E2B adapter and the guest agent.

## How it showed

A handle that read 100 kB/s without a pause received about 19 of 30 MB, with exit code 0.

## Cause

The fix for [an unread handle](unread-handle-blocks-command.md) discarded the output of a stream that had not been polled for 5 s.
The socket buffers of the hops reopen in large steps, so a steady reader looked silent.

## Fix

The agent discards nothing that an open stream has yet to read. While another stream is ahead, the log grows, within a budget that
all commands share: 64 MiB, and at most an eighth of the guest's memory. At that bound the command waits for its slowest stream.
A longer timeout was rejected, because it only lowers the rate at which a reader loses output.

Cost: that memory. An unread handle with a larger backlog delays the command until the adapter closes it after `--client-timeout`.

## Tests

`unread_stream_does_not_block_another`, which now requires the whole output on both streams,
`backlog_delays_the_command_at_its_budget_and_is_released_with_its_stream`, and the case `e2b/slow_second_client_loses_output`.
