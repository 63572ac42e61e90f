# An open request outlives its key's revocation

**Found by:** A model that wrote none of the code, on real processes.

**Symptom:** A resume whose body ended after the revocation and the next eviction got a new binding, which read later writes.

**Cause:** The key was checked once, before the body was read.

**Fix:** A JSON body is read before the check. A replica that has applied the revocation also withholds the response, and ends both streams of a guest request that it proxies.

**Test:** The case `region/open_request_outlives_revocation`.
