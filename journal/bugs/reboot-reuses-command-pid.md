# After a reboot, a command's pid selected another command

**Found by:** A model that wrote none of the code, testing the E2B adapter and the guest agent.

**Symptom:** `commands.connect(pid)` of a build that a panic had ended returned another command's output, and exit code
0.

**Cause:** Each boot and each rollback used the same pids again, and the agent keeps ended commands.

**Fix:** The init raises `pid_max` to 4,194,304, and moves the next pid to a random position at the start of every run.
An old pid then matches one of n later commands with a probability of about n in 4 million; the protocol has no other
identity.

**Test:** `runs_of_one_snapshot_use_distinct_process_ids` and the case `e2b/reboot_reuses_command_pid`.

**Rejected:** A counter on the disk, which a rollback reverts.
