# A retention ended while its session's host was unreachable

Found by a model that tested the core on real processes.

**How it showed.** A host's URL passed no data while its heartbeats continued. A session with a timeout of 4 s and a retention of 8 s was deleted, although its client kept sending requests to its binding (R42).

**Cause.** The leader consulted its probes only for `delete_on_timeout`. Without an answer, a client does not learn of the eviction.

**Fix.** A retention does not end until the session's latest host has answered for as long, but at most 10 minutes. The leader probes all live hosts during the 10 minutes before any idle session expires.

**Cost.** Those probes: at most 256 in 2 s. A live host whose URL never works keeps its former sessions.

**Tests.** `unreachable_host_url_does_not_count_toward_a_timeout`; the case `lifecycle/unreachable_host_url_ends_retention`.
