# A resume clears pending floating-point exception flags

**Found by:** A model that wrote none of the code, testing QEMU guests.

**Symptom:** A process that cleared the flags, overflowed and tested them missed one overflow for each resume.

**Cause:** Under software emulation QEMU keeps new SSE flags outside MXCSR until the guest reads that register, and a
migration saves only MXCSR.

**Fix:** `Machine::save_state` first runs `info registers -a`, which merges the flags of every CPU. The same output
shows whether the guest has halted.

**Test:** `capture_keeps_floating_point_flags`, which lost 1 and 3 flags in 4 resumes, and the case
`qemu/resume_clears_floating_point_flags`.
