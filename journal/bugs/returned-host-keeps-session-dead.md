# A session stayed dead after its host had returned with a VM that could not be frozen

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** The session was `dead` with `host_lost` while its host was `ready`.

**Cause.** `Present` needs a frozen VM, and `Located` needed a new epoch or a restart of the agent.

**Fix.** The epoch now rises when a lease expires (`late-consent-accepts-later-loss.md`), so the host
reports `Located`. No further change was needed.

**Tests.** `a_returning_host_reports_a_vm_that_it_cannot_freeze`; the case
`core/returned_host_keeps_session_dead`.
