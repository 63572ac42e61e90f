# A loading recovery listed no templates and no hosts

A model that tested the operator's tools found it on real processes.

**Symptom.** While a recovery loaded the archive, `GET /v1/templates` and `GET /v1/hosts` gave 200 with empty lists, so `template tag` and `fleet drain` said that their subject does not exist.

**Cause.** Both read the state without checking the recovery's phase.

**Fix.** The templates' list gives 503 throughout a recovery, like the other lists. The hosts' list does so only in the phase `loading`: later the operator needs it to give up a host.

**Tests.** `lists_wait_for_the_state_that_a_recovery_loads`, and the case `recovery/recovery_lists_no_templates`, which failed before the fix.
