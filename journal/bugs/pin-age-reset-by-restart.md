# An agent's restart postponed the scrub

- **Found by** a model that wrote none of the code, with `store/agent_restart_postpones_scrub`: a pin of 7 hours was not scrubbed, and its page was lost with the disk.
- **Cause:** the age counted from the agent's start.
- **Fix:** it counts from the file's modification time, and a new agent does not write the trailer again.
- **Tests:** `restarts_do_not_postpone_the_scrub`.
