# A rename through its source fails after it was applied

**Found by:** A model that wrote none of the code, testing the latest fixes.

**Symptom:** `rename("a", "a/../z")` renamed, and gave "not found". The refused `rename("a", "a/n/m/z")` created `a/n/m`.

**Cause:** The agent resolved both paths again after the rename, and created the parents before any check.

**Fix:** It resolves the parents first, and refuses a destination inside the source.

**Test:** `move_through_its_source_reports_what_it_applied`.
