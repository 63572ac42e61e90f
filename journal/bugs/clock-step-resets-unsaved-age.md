# A backward step of the wall clock and an agent's restart reset the age of unsaved work

Found by a model that wrote none of the code, testing clock faults.

**How it showed.** `sandplane_host_unsaved_age_seconds` read 5 s for a write that had been unsaved for 51 s, which delays its alert.

**Cause.** An agent left its successor the clean time as a wall time, and a negative age counted as 0.

**Fix.** The file holds a time of `CLOCK_BOOTTIME`. No VM outlives a boot, and the first agent of a boot overwrites the file at its start.

**Test.** `unsaved_age_outlasts_restarts_of_the_agent_until_the_vm_is_saved`, which now also steps the clock in both directions.
