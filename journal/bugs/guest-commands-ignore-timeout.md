# `session cp` and `session exec` ignore `--timeout`

**Found by:** A model that wrote none of the code.

**Symptom:** With a stopped host agent, both still ran after 70 s.

**Cause:** Their requests had no timeout.

**Fix:** The health check, the start of a command and a copy fail once their response is that long after the last chunk that
was sent. Input has no timeout, since a command need not read it.

**Test:** The case `agent/guest_commands_ignore_timeout`.
