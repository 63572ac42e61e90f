# `session exec` kills its command, and exits with 0

**Found by:** A model that wrote none of the code, with `session exec ... | head`.

**Cause:** A closed standard output counts as success for the other commands. `exec` killed its command, and returned that error.

**Fix:** It exits with 255, as after any signal. Any other failed write, also to standard error, gives 3.

**Test:** `test_exec_fails_after_a_closed_output_has_killed_its_command`, and the case `agent/exec_reports_killed_command_as_success`.
