# An agent's restart reset the age of unsaved work

Found by a model that wrote none of the code, reviewing the documented limits.

**How it showed.** A write that was unsaved for 28 s read as 8 s, so restarts could keep SandplaneUnsavedWorkOld
from firing.

**Cause.** The time was only in the agent's memory.

**Fix.** Every 30 s the agent writes, without a sync, a time before which all writes were saved. An adopted VM
counts from it until the VM is saved or found clean. The saved snapshot's time was not used: it is that of the
record, which follows the capture. An agent of an earlier release leaves no file, and the bound relies on the wall
clock.

**Tests.** `unsaved_age_outlasts_restarts_of_the_agent_until_the_vm_is_saved`, and the case
`operator/agent_restart_resets_unsaved_age`.
