# `SIGHUP` empties the adapter's binding cache

**Found by:** A model that wrote none of the code, testing the E2B adapter.

**Symptom:** After a reload, a guest request without a quorum waited for the coordinators, although its host still served.

**Cause:** A reload built a new adapter, with an empty cache. It also forgot the confirmations in progress, for which a
`Connect` must wait.

**Fix:** Both are in an `AdapterState`, which the routers of one process share.

**Test:** `sighup_replaces_the_api_key_and_keeps_the_cached_bindings`.
