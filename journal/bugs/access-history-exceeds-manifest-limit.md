# The access history made a manifest exceed its limit

**Found by** a model that wrote none of the code, reviewing the code and then on real processes.

**How it showed.** A session of 2 TiB with four written bytes and scattered reads could not be evicted after its fourth resume.

**Cause.** The history named every touched page, zero pages too, and an oversized manifest failed each attempt alike.

**Fix.** A period names only stored pages. A manifest that is still too long, as after an earlier release, omits the history.

**Tests.** `reads_of_zero_pages_do_not_enlarge_the_manifest`, `manifest_drops_its_history_only_if_it_would_exceed_its_limit`, and
the case `core/access_history_exceeds_manifest_limit`.
