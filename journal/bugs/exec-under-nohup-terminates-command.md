# `nohup session exec` terminates its command at a hangup

**Found by:** A model that wrote none of the code.

**Cause:** The client installed its handlers without reading the inherited dispositions.

**Fix:** A signal that it inherits as ignored stays ignored.

**Test:** The case `agent/exec_under_nohup_terminates_command`.
