# One unread handle blocked a command and its other clients

Known from the documents, and reproduced by a model that wrote none of the code.

## How it showed

With a background handle that nobody read, a second client received nothing once the buffers were full.

## Cause

The agent waited for space in every subscriber's queue.

## Fix

Each stream has an offset in the command's log. One that is behind does not delay another stream while its backlog fits
[a shared budget](slow-second-client-loses-output.md).

A command's only stream still delays it, until the adapter closes that stream after `--client-timeout`. Skipping it too was
rejected: a client that calls `wait` late, or has a slow callback, would lose output that it now receives whole.

## Tests

`unread_stream_does_not_block_another`, and the case `sdk/unread_handle_blocks_command`.
