# A host with an expired certificate took new sessions

- **Found by** a model that wrote none of the code, testing the operator's tools.
- **Symptom.** The host was `ready` and `healthy`, and no session on it answered.
- **Cause.** Everything but guest requests uses the stream that the host opens. Only unhealthy and slow hosts were
  probed at their URLs.
- **Fix.** Every 10 s the leader sends `GET /healthz` to up to 256 healthy hosts. One that fails three times is
  `unresponsive` if another answered, or if TLS failed. That affects only placement. `ProbeHost` was not used, because
  it costs reads of the store and a sync. Sessions placed before the check still go to that host; 10,000 hosts take
  about 7 minutes. A port that is blocked on every host, or only for clients, is not found.
- **Tests.** `host_whose_url_does_not_work_is_unresponsive_and_keeps_its_lease`, and the case
  `operator/host_with_bad_certificate_takes_sessions`.
