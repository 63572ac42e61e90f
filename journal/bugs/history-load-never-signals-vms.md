# The history load never killed or stopped a VM

Found by a model that wrote none of the code, testing the core under a recorded load.

**How it showed.** None of 19 `kill_vm` faults in two runs of `tests/cases/history/run_load.py` named a session.

**Cause.** The load looked for `@` in a VM's last argument, but only the VM's directory has one. So `kill_vm` and `stop_vm` did nothing,
`drained_with_vm` could not fire, and `leak` saw no process. No earlier run of this load is evidence for these four. The
`kill_vm` of `sandplane chaos` is other code.

**Fix.** The load parses the real name, and fails unless it sees a VM of its own. A `kill_vm` or `stop_vm` without a target is no
longer recorded as a fault, which excused failed requests. Each other fault that can miss records its effect, and five attempts
without one fail the run. A fault without a link or without an implementation fails at once.

**Tests.** `require_visible_vm` in every run; the case `tools/history_checker_rules`.
