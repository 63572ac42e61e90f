# The case of memory pressure depended on the emulated guest's speed

Found by a full run of the tests.

**How it showed.** `e2b/memory_pressure_kills_agent` ended with a setup error. Its command timed out after 40 s, before the guest's
kernel had killed any process. The sandbox answered afterwards.

**Probable cause.** Filling an emulated guest's memory is bound by the CPU. It took 18 to 28 s in 24 concurrent runs, which all passed,
and CI runs the case beside eleven others. This is not confirmed: seven runs that shared one core with busy loops also passed, so a
stall of the guest's reclaim is not ruled out.

**Fix.** Only the case's timeout of 180 s limits the command. The workload and all checks are unchanged.

**Review.** A model that wrote none of it judged, by reading, that the 40 s limited only the setup, and that the case is as strict on the
agent. It no longer detects a stall of more than 40 s that ends by itself. It now fails if the command's stream never ends.
