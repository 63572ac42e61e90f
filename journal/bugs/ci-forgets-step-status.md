# CI failed although every step had passed

**Symptom.** A run of `.ci/run` exited with 1 at its very end. Each step had printed that it passed, and the only error was Bash 5.2's `wait: pid 23568 is not a child of this shell`.
That process ran the README's commands, and had ended six minutes earlier. An earlier run had failed after the same time as a whole run and left no log, so it may have had this cause.

**Cause.** The script took each step's result from `wait`, and Bash no longer had that status. Why is not established: process ids wrap around several times in a run, which may matter.

**Fix.** A step that succeeds creates a file, and the script checks that. `.ci/readme` does the same for its background commands. The logs are now kept.

**Test.** None in CI. The step functions were run by hand with a passing and a failing step, after Bash had discarded their statuses.
