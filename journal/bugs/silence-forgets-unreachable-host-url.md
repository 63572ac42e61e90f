# A host's silence ended the record of its URL's outage

Found by a model that tested the core on real processes.

**How it showed.** An outage of a host's URL evicted a session, and then spread to the heartbeats. The session was deleted once the host was `suspect`, while its client still sent requests to the binding (R42).

**Cause.** The leader kept only the interruptions of live hosts.

**Fix.** An interruption lasts until the host answers or is `lost`.

**Tests.** `interruption_of_a_host_url_lasts_while_that_host_is_silent`; the case `lifecycle/silence_forgets_unreachable_host_url`.
