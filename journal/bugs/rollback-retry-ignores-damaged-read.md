# The retry of a rollback ignores a report of real damage

Found by a model that wrote none of the code, testing the [placement of retries](rollback-retry-avoids-recovered-host.md).

**How it showed.** A rollback was abandoned for one host's corrupt reads, after a `write_denied` host had completed its restore. The
stored packs were then damaged. In the retry the first host reported that damage, and the second restored from its cache. The request
got 200, the former VM was destroyed, and a read of a saved page had no answer in 10 s. A retry that names the first host gets 503 and
keeps the page. cf048861 loses the page too, but there no host reads the damaged pack before the activation.

**Cause.** `handle_restore_failure` requests no verification if `is_retrying_failed_host`.

**Fix.** [The restoring host verifies the snapshot](../rollback-verification.md), and the activation waits for a verdict, so no retry needs a special case.

**Test.** The case `data/rollback_retry_ignores_damaged_read`.
