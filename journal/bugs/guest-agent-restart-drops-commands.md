# A restarted guest agent dropped commands

Found by a model that wrote none of the code, testing the E2B adapter with the Python SDK.

## How it showed

Of 225 commands, 24 were no longer listed after the agent was killed.

## Cause

Adoption needs one more descriptor for each command than running it, under the same limit of 1,024.

## Fix

Process 1 raises the hard limit to 524,288, and the agent raises its soft limit to that. It refuses a command unless the limit
allows 8 descriptors for each.

## Tests

`next_agent_adopts_more_commands_than_the_initial_limit_on_open_files_allows`, and the case `e2b/agent_restart_drops_commands`.
