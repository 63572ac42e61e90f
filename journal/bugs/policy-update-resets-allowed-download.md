# A policy update resets a download that it allows

**Found by:** A model that wrote none of the code.

**Symptom:** Denying an unrelated domain, or allowing only the download's own, reset its connection.

**Cause:** The earlier policy had no domains, so the gateway had never read the name.

**Fix:** The gateway reads each connection's name as its first bytes pass, and remembers its DNS answers for the last 512
names. Resolving the name at the update was rejected: the kernel would keep sending to an unverified address after the
update was confirmed. A connection that has not sent its name yet is still reset.

**Test:** `new_policy_with_domains_keeps_the_open_connections_that_it_allows`, and the case
`agent/policy_update_resets_allowed_download`.
