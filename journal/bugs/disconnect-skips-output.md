# A disconnect skipped the output that was in transit

Found by a model that wrote none of the code, testing recent changes to the E2B adapter and the guest agent.

## How it showed

After 10 disconnects from a command that kept printing, 470 of 56,736 lines were missing, without a notice.

## Cause

A confirmation covered all that the agent had sent when it arrived, including what the adapter never passed on. A `connect` that
arrived first started at the same offset.

## Fix

The adapter counts the complete events that it passes on, and sends that number. The agent keeps the offsets of each stream's last
65,536 events; an older count confirms nothing, so output is repeated. The adapter delays a `connect` until the sandbox's pending
confirmations are answered, for at most 5 s. Cost: up to 512 KiB for each open stream.

A `connect` through another adapter is [a separate bug](unreceived-output-counts-as-delivered.md).

## Tests

`confirmation_covers_only_the_events_that_it_counts`,
`confirmation_counts_complete_events_and_precedes_the_next_connect`, and the case `e2b/disconnect_skips_output`.
