# A guest write failed while the cache held the space

Found by a model that wrote none of the code, testing the listed limits.

**How it showed.** Another program took the free space, and a write of 2 MiB got 503 while 24 MiB were cached.

**Cause.** The cache only polled the free space.

**Fix.** A VM whose write fails for lack of space asks its agent, which evicts half of the cache and 128 MiB more. The VM
then repeats the write once. That also works under a quota that `statvfs` does not show. Repeating the request in the
agent's proxy was rejected, because it would have to keep every body, and a check before each write would still leave
an interval and make writes to memory wait for a stalled disk.

**Tests.** `refused_write_is_repeated_once_after_the_agent_has_freed_space`,
`reclaiming_space_evicts_files_although_the_disk_reports_free_space`, and the case `data/write_fails_while_cache_holds_space`.
