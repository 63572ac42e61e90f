# Emptying a host's cache erased its trusted store id

Found by a model that wrote none of the code, testing the fix of restores into the former bucket.

**How it showed.** After a move, the cache directory of each host was emptied. A restore with the former bucket was then
confirmed, and the rollback lacked a saved write.

**Cause.** `log-position` was in that directory. The code also showed that a read of it that failed, or took over 2 s,
counted as a missing file, which the agent then overwrote.

**Fix.** The file is in the data directory. No release has written it, so nothing is migrated. After a failed or slow read the
agent registers and reads again. Until that succeeds it does not write the file, and answers `GetTrustedStoreId` with 503.
Once it has learned the current id it answers with that, and overwrites a file whose read still fails.

**Rejected.** Creating the file in the cache again, which a stopped agent cannot do. Delaying the registration, which would cost the VMs their lease.

**Cost.** An unreadable file blocks a restore's confirmation until it is readable or deleted, or the host is stopped.

**Not covered.** A file with a wrong checksum counts as missing. The registration after a failed read has no log position.
Overwriting an unreadable file drops the ids of other clusters.

**Tests.** The required case `operator/deleted_cache_erases_trusted_store_id`;
`failed_read_of_the_trusted_store_id_does_not_confirm_the_former_bucket`.
