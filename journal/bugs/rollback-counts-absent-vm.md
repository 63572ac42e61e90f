# A rollback adds an absent VM to its former host's `vm_count` (open)

A model that wrote none of the code found it with `tests/cases/history/run_load.py`, whose rule `host_over_capacity` failed in three of three runs of seed 7101. Release 0cb8704b has it too.

**Symptom.** A host that had lost its VMs was full again. When one of its former sessions rolled back on another host, `vm_count` exceeded `--max-vms` by one until the host's next report. The host never ran that VM, and nothing is lost.

**Cause.** Not traced. The rollback retires the lost VM, and the count appears to include that retirement until the agent confirms it.

**Attempts.** None.

**Test.** `lifecycle/rollback_counts_absent_vm`, an expected failure. Its control passes.
