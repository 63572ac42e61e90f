# The guest agent was not restarted after `chmod -R 644 /run`

**Found by:** A model that wrote none of the code, testing the E2B adapter and guest ports.

**Symptom:** After the agent's next exit every command timed out, while `is_running` was true.

**Cause:** Process 1 executes the agent's inode by its path or its descriptor, and even root needs an execute bit for either.

**Fix:** It restores the mode before a start if no execute bit is left. A copy in a sealed memfd would cost each guest 4 MB.

**Test:** `executable_runs_after_its_execute_bits_are_cleared`, and the case `e2b/chmod_of_run_blocks_agent_restart`.
