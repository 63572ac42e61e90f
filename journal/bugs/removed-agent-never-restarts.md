# The guest agent never restarts after its executable is removed

**Found by:** A model that wrote none of the code, testing the E2B adapter.

**Symptom:** After root had emptied `/run`, the next exit of the agent left the sandbox unreachable until a reboot.

**Cause:** Process 1 started the agent by the path `/run/sandplane-guest-agent`.

**Fix:** It keeps the file open, and runs that descriptor if the path names no file or another one. The path is preferred,
because the kernel derives the name of the process from it.

**Test:** `executable_runs_after_its_path_is_removed_or_replaced`.
