# A cut-off host saves nothing after a rewrite that lacks pages (open)

A model that read the code named it, and another showed it on real processes.

**Symptom.** A template had a damaged page that no host held, so a session's rewrite was `incomplete`. Its host was then cut off from the coordinators for 25 s, and died. The rollback lost 25 s of writes with a `max_unsaved_age` of 4 s.

**Cause.** At first no [unreported snapshot](partition-exceeds-max-unsaved-age.md) could build on a `Partial` one.

**The attempt.** [Allowing that](partition-during-rewrite-stops-saves.md) was not enough: the case still lost 24 s. Each unreported upload is an ordinary incremental one, reads the template's damaged pack, and fails with `ParentCorrupt`.
It would have to inherit its parent's packs without reading them, as a part of a rewrite does.

**Test.** `lifecycle/incomplete_rewrite_stops_unreported_snapshots`, an expected failure. Its control passes.
