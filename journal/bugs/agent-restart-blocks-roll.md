# An interrupted roll could not continue after an agent restart

Found by a model that wrote none of the code, testing the operator's tools. The fix for concurrent rolls had caused it.

**How it showed.** The repeated `fleet roll` said that another client had drained the host. Following its advice left the
host drained for good.

**Cause.** A registration rebuilds the host's record from a list of fields to keep, and the new drain claim was not on it.

**Fix.** The claim is kept. The advice for a real foreign drain now mentions the undrain.

**Tests.** `claimed_drain_belongs_to_one_request`, and the case `operator/agent_restart_blocks_roll`.
