# One key of another program failed every listing of its prefix

Found by a model that wrote none of the code, testing the data path.

**How it showed.** An object whose key has an empty segment blocked its session's uploads and collection, or the
restore of a backup.

**Cause.** `object_store` parses each listed key as a path, and fails the page if one is invalid. It also strips a
trailing slash. MinIO lists the tombstone of `a__XLDIR__` as `a/`, which would then be that of the session `a`.

**Fix.** The client removes such entries from a listing before the library parses it.

**Cost.** One copy of each listed page.

**Tests.** `only_keys_that_no_request_can_name_are_removed`; the case `data/foreign_key_blocks_listings`.
