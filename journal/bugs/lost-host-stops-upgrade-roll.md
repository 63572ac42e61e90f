# A host that is lost for good stops the upgrade's roll

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** The first of three hosts had been drained and stopped for good. Step 4 of the upgrade from 9804ebf or
0dd6cdd exited with 1, and left all four adopted VMs on the old code.

**Cause.** `Roll::run_step` fails at `Step::Start` for any silent host, and no command removes a host. The changelog and
the runbook tell the operator only to drain such a host.

**Open.** Untried: skip and name a host that is `lost` and has an operator's drain, or describe `--only` in step 4.

**Test.** The case `operator/lost_host_stops_upgrade_roll`, an expected failure.
