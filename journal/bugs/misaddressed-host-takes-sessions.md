# A host on which no guest request could succeed stayed healthy and took new sessions

**Found by:** A model that wrote none of the code, testing the operator's tools and the earlier fixes of host health.

**Symptom:** A host had missed step 2 of the node token's rotation, or had another host's `--advertise-url`. 3 of 6 new
sessions got 201, and then 409 `stale_epoch` for each guest request.

**Cause:** The leader's check of the URLs sent `GET /healthz` and accepted any response. It tested neither which node
answered nor whether that accepted the key from which bindings are derived.

**Fix:** The check is the node message `VerifyHost`, with the host's token and identity. Unhealthy hosts now take part
too, so that their answers show that the leader's network works when the only healthy host does not answer.

**Test:** `hosts_with_an_outdated_token_or_the_url_of_another_host_get_no_sessions` and the case
`operator/misaddressed_host_takes_sessions`.

**Cost:** One new node message, as frequent as the request that it replaces. A host of 9804ebf is never judged, because
it has no working stream to a new coordinator. A wrong verdict refuses no session: placement falls back to unhealthy hosts.

**Limit:** The verdict takes about 12 s for each 256 hosts, and such a host still takes sessions until then, or if no
healthy host has room.
