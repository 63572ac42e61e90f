# A host whose key could not write took sessions that it could never save

- **Found by** a model that wrote none of the code, reproducing the limits that the manual admitted.
- **Symptom.** After 70 s of 403 for every PUT the host was ready and healthy, and got new sessions.
- **Cause.** Both of its probes sent only GETs.
- **Fix.** The agent remembers whether its latest PUT was denied. It writes `write-probe` after its start and after a denial,
  but only to a store with the cluster's marker. While denied it is not ready, and its health is `write_denied`.
- **Cost.** One PUT for each start of an agent, and one more object in the bucket.
- **Rejected.** A periodic PUT outside the cluster's prefix: it would write to a wrong bucket, and add versions for ever.
- **Tests.** `a_host_that_may_not_write_is_avoided_until_it_may`, and the case `operator/write_denied_host_takes_sessions`.
