# The case of memory pressure depended on the speed of page faults

Found by a full run of the tests.

**How it showed.** `e2b/memory_pressure_kills_agent` ended with a setup error. Its command timed out after 40 s, before the guest's
kernel had killed any process. The sandbox answered afterwards.

**Failed attempt.** The command took 18 to 28 s in 24 concurrent runs, so load was blamed and its timeout removed. The next full run
exceeded the case's 180 s. A model that wrote none of it had judged that change as strict on the agent, but blind to a long stall that ends.

**Probable cause.** Nine concurrent runs on an otherwise idle machine all timed out before the guest had reclaimed a page. In two more,
it filled about 21 MB/s. With the cluster on one core it was several times faster, probably because a page fault then wakes no idle core.
The run that exceeded 180 s was not inspected.

**Fix.** The case runs on one core. Its workload and checks are unchanged. It [still fails for its bug](../test-integrity.md#changes-after-d696891).
