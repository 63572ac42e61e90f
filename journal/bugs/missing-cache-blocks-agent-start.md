# On a full disk an agent did not start without its cache directory

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** The cache was deleted, the disk filled again, and the restarted agent exited. Its live
VM was never saved, and the session became `dead`.

**Cause.** A failed creation of the directory was fatal, although the cache is optional.

**Fix.** The directory then counts as empty, and is created with its first file.

**Tests.** `subdirectory_that_cannot_be_created_is_empty_until_it_can`, and the case
`disk/missing_cache_blocks_agent_start`.
