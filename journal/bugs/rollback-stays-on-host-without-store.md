# A rollback stays on a host that cannot reach the store (open)

Found by a model that wrote none of the code, testing d8eb9020. It is a regression of that commit: 6bef542a passes.

**How it shows.** A VM exits, and its host loses its link to the store. A rollback that names no host is placed there before the host's
health changes, and is restored from the cache. The session becomes `active`, but no resume or guest request is answered, although the
replicas have stored the hint and another host is healthy.

**Cause.** The VM is activated first, and an activated VM cannot move. `SnapshotEngine::store_rollback_hint` then needs that host's
own link, also to read the replicas' hint, and has no timeout. A restore from the cache can end before the leader's probe of the store.

**Fix.** The archived log replaces the hint. The replicas archive a rollback's activation, so its host needs no link to the store.

**Test.** The case `data/rollback_stays_on_host_without_store`.
