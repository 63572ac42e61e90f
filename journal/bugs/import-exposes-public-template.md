# An import gave a tenant the public template instead of its own

A model that tested [an earlier fix](import-restores-collected-build.md) found this regression on real processes.

**Symptom.** A tenant had its own `base`, which hid the public one, and built it again after the backup. After an import, its creates got 201 with the public template's disk.

**Cause.** The import unregistered the collected build with its tags, and a template without tags hides nothing.

**Fix.** Such a build stays registered, so creates fail until the tenant builds the template again.

**Cost.** `fleet verify` reports that build as damaged, as it did for all collected builds before the earlier fix.

**Test.** The case `operations/import_exposes_hidden_public_template`.
