# A cut-off host saves nothing after a rewrite that lacks pages (open)

A model that read the code named it, and another showed it on real processes.

**Symptom.** A template had a damaged page that no host held, so a session's rewrite was `incomplete`. Its host was then cut off from the coordinators for 25 s, and died. The rollback lost 25 s of writes with a `max_unsaved_age` of 4 s.

**Cause.** From reading: `get_awaited_snapshot` returns no snapshot whose basis is `Partial`, so no [unreported snapshot](partition-exceeds-max-unsaved-age.md) builds on it.

**No fix was tried.** A hint would have to say that its snapshot lacks pages, so that it is not recorded as `intact`.

**Test.** `lifecycle/incomplete_rewrite_stops_unreported_snapshots`, an expected failure. Its control passes.
