# A large DNS answer blocks an allowed domain

**Found by:** A model that wrote none of the code.

**Symptom:** Under an allow-list, connections to a name with 40 addresses were reset. With any domain in the policy, a name
with 90 did not resolve.

**Cause:** The gateway's own lookup ignored truncation. It could not read the queries of a TCP stream, and so refused the
stream.

**Fix:** The gateway ends DNS over TCP itself, and applies the policy to each query. Those lookups and its own are repeated
over TCP after a truncated reply. A stream is answered one query at a time, and is reset after 60 s without one.

**Test:** `truncated_reply_is_repeated_over_tcp_for_a_stream_and_for_the_policy`, and the case
`guests/large_dns_answer_blocks_allowed_domain`. `static_and_refused_names_are_not_forwarded` expected the reset of such a
stream; it now expects NXDOMAIN for a refused name in it, and still that nothing is forwarded.
