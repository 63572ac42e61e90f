# The dashboard was green during outages

Found by a model that wrote none of the code, testing the dashboard.

**How it showed.** Without a store all hosts were green and `fleet status` exited with 0. A paused host was
"suspect, healthy", and its drain did not show.

**Cause.** Colour and legend ignored `health`. A silent host's health is outdated, and its `state` hides a drain.

**Fix.** Unhealthy hosts are red and named in the header, and a store fault fails `fleet status`. A silent host
shows no health, and the API has `is_draining`.

**Tests.** The browser test "the page shows each outage", and the case `operator/dashboard_hides_faults`.
