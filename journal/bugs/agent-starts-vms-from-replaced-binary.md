# A running agent started VMs from the binary that had replaced its own

Found by a model that wrote none of the code, testing the listed limits.

**How it showed.** After step 1 of the rolling upgrade, new VMs ran the new file. With an older file in its place, every
resume failed with "unexpected end of file".

**Cause.** The agent kept the path of its executable.

**Fix.** It starts `/proc/self/exe`, with its own name as the first argument. The VM sets its process name from that.

**Tests.** `agent_starts_vms_from_its_own_executable_after_the_file_is_replaced`, and the case
`operator/agent_starts_vms_from_replaced_binary`.
