# A full capture referred to a damaged template again

**Found by** a model that wrote none of the code, following a lead about late reports on real processes.

**How it showed.** A session was rewritten without its damaged template. After a late report its VM no longer tracked
the saved snapshot, so the next capture was full. That snapshot was recorded as `intact`, and could not be resumed.

**Cause.** A full capture omitted the pages that equal those of the session's template, whatever its parent did.

**Fix.** It uses the template of its parent's manifest, and none if that manifest is unusable. That costs one manifest
read, usually from the cache. Making every such capture a rewrite would store a private copy of an intact template.

**Test.** `full_capture_does_not_refer_to_a_template_that_its_parent_has_replaced`.
