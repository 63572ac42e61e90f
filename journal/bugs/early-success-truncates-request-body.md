# A server that answered before it read got a truncated body

**Found by:** A model that wrote none of the code, testing the latest fixes of the port proxy.

**Symptom:** The client sent 3 MB and got its 202. The guest's server, which answers first and reads then, got 679 kB and EOF. 9804ebf does the same.

**Cause:** The host ends a request, and closes its connection to the VM, when the response ends.

**Fix:** The guest agent withholds the last part of a 2xx response, which can be its head, until the request's body has been passed to the
server. A server that neither reads nor closes would hold the response forever, so 10 s without progress end the wait. Letting the upload outlive the
response at the host was rejected: it would no longer count as an open request, so an eviction could cut it after the client had its answer.

Another model showed that this missed a server which shuts down its writing side after the response: hyper then stops sending. The agent now
hides that end from hyper until the upload has ended too, unless the response is no success (`e2b/port_proxy_alters_unusual_exchanges`).

**Cost:** A server that answers a large upload with a 2xx, and then leaves it unread on an open connection, takes 10 s longer.

**Test:** `early_success_is_incomplete_until_its_request_has_been_forwarded`, and the case `e2b/early_success_truncates_request_body`.
