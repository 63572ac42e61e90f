# A 426 lost its `Upgrade` header

**Found by:** A model that wrote none of the code, testing both SDKs on real guests.

**Symptom:** The client was not told which protocol the guest's server requires.

**Cause:** Each hop kept the header only in a 101.

**Fix:** It is kept in a 426 too, with all of its lines; the first fix kept only one.

**Test:** `response_that_requires_an_upgrade_names_its_protocol`, and the case `e2b/port_proxy_drops_upgrade_header`.
