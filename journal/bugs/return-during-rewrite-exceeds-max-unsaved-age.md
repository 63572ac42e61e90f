# A VM that returns during the rewrite of its eviction is not saved until that ends (open)

A model that read the code named it, and another showed it on real processes.

**Symptom.** With a store of 3 MB/s and reported damage to a template of 96 MiB, a session was evicted and resumed. Its host died 30 s later, and all writes of that time were lost, with a `max_unsaved_age` of 8 s.

**Cause.** An eviction stores its rewrite in one upload, not [in parts](rewrite-exceeds-max-unsaved-age.md), and the next checkpoint waits for it.

**No fix was tried.** A return could cancel that upload and continue in parts, which would discard its progress.

**Test.** `lifecycle/return_during_rewrite_exceeds_max_unsaved_age`, an expected failure. Its control passes.
