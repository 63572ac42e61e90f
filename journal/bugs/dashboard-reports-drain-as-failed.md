# The dashboard reported an applied drain as failed

Found by a model that wrote none of the code, testing the dashboard.

**How it showed.** Without a quorum the page said "The request failed", the host was drained later, and the message
stayed beside other hosts.

**Cause.** Every error had the same text, and nothing cleared it.

**Fix.** Only a 4xx is a refusal; any other error is unconfirmed. The message ends when another host is selected or
the host's generation changes.

**Tests.** The browser test "the page shows each outage", and the case `operator/dashboard_reports_drain_as_failed`.
