# Memory pressure killed the guest agent

Known from the documents, and reproduced by a model that wrote none of the code.

## How it showed

A small process filled a memory file. The kernel killed the agent, which failed every open request.

## Cause

The kernel chooses by resident size, and the agent was the largest process.

## Fix

The agent sets its `oom_score_adj` to -100, and each command resets its own to 0. Exempting the agent was rejected: if the agent
itself grew, a user's process would lose its memory in place of an agent whose restart loses no work.

## Tests

The case `e2b/memory_pressure_kills_agent`. Lowering the value needs root, so `cargo test` does not cover it.
