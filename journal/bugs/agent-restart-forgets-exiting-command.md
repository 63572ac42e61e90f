# A command that exited while the guest agent was killed lost its output and exit code

**Found by:** A model that wrote none of the code, testing both SDKs on real guests.

**Symptom:** In 3 of 43 restarts beside 30 exiting commands, `commands.connect` gave "not found".

**Cause:** The agent reaped the command and then sent its status to process 1, which drops a command whose status nobody can get.

**Fix:** The agent waits on a pidfd, reads the status with `WNOWAIT`, sends it, and reaps last. Waiting for `SIGCHLD` needs no descriptor,
but wakes every command's task at each exit. If the pidfd cannot be opened, the former order applies.

**Cost:** One more descriptor for each running command.

**Test:** `status_is_stored_before_the_command_is_reaped`, and the case `e2b/agent_restart_forgets_exiting_command`.
