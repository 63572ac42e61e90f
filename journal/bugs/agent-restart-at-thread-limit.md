# A restart of the guest agent at the limit on threads blocks all commands

**Found by:** A model that wrote none of the code, testing the E2B adapter.

**Symptom:** Every later command failed with `cannot start /bin/bash: Broken pipe`, also after a pause and a resume.

**Cause:** Process 1 started the agent, and then a thread for its messages. The failure to create that thread was a panic, which
ended the supervision. Without it the agent cannot register a command.

**Fix:** The thread is created first, and a failure is an error, after which the restart is repeated. Each attempt first reaps
zombies, which count towards the limit. The agent had the same mistake: tokio panics if its blocking pool has no thread and
cannot create one. The agent now creates one at its start, and the pool's threads never exit.

**Cost:** The agent keeps the threads of its largest burst of file calls.

**Test:** `supervisor_without_a_free_thread_reaps_orphans_and_keeps_their_exit_codes`,
`file_calls_succeed_while_the_agent_cannot_create_a_thread`, and the case `e2b/agent_restart_at_thread_limit_blocks_commands`.
