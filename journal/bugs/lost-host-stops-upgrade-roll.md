# A host that is lost for good stops the upgrade's roll

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** The first of three hosts had been drained and stopped for good. Step 4 of the upgrade from 9804ebf or
0dd6cdd exited with 1, and left all four adopted VMs on the old code.

**Cause.** `Roll::run_step` fails at `Step::Start` for any silent host, and no command removes a host. The changelog and
the runbook tell the operator only to drain such a host.

**Fix.** The procedure was incomplete, so step 4 and the manual now name `--only`. The command is unchanged. Skipping a host that is `lost` and drained was rejected: a host that the roll's own command has broken, or one that is off for repairs, looks the same, and the roll would then report success without it.

**Test.** The case `operator/lost_host_stops_upgrade_roll`, which follows the step as written.
