# Ended commands kept their requests in guest memory

Found by a model that wrote none of the code, testing recent changes to the E2B adapter and the guest agent.

## How it showed

256 commands with 800 kB of `envs` each left 197 MiB in use in a guest of 512 MiB.

## Cause

The memory file from which a restarted agent adopts a command kept the whole request, and no bound counted it.

## Fix

When a command ends, its record is rewritten without the command line and the environment. The tag remains, and counts towards the
16 MiB of ended commands.

## Tests

`ended_command_keeps_its_tag_and_exit_code_but_not_its_request`, and the case `e2b/ended_commands_keep_requests`.
