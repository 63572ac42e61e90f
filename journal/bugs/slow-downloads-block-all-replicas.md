# Slow guest downloads through the leader stopped the API on all replicas

- **Found by** a model that wrote none of the code, testing the HTTP API with slow clients.
- **Symptom.** With a limit of 128 forwarded requests, 466 downloads were admitted. The leader ran out of descriptors and
  closed its followers' connections, so they answered 503.
- **Cause.** A forwarded request released its permit with the response's head. A tunnel had none.
- **Fix.** The body or the tunnel owns the permit. The limit is also checked before the resume, so a request that finds it
  reached no longer wakes its session.
- **Cost.** Open downloads and WebSockets through one coordinator count against its limit of guest requests.
- **Later.** [A 429 or 409 could still follow a wake](guest-request-refused-after-wake.md).
- **Tests.** `unread_guest_response_counts_against_the_limit_and_a_refusal_wakes_no_session`, and the case
  `clients/slow_downloads_block_all_replicas`.
