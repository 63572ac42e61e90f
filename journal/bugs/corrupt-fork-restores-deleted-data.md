# The scrub uploads a deleted session's collected data again if any fork of it is corrupt

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `catalog/corrupt_fork_restores_deleted_data`, showed it.

- **Harm.** Data that the parent wrote *after* the fork, which no fork can refer to, leaves the store at the delete, and **is stored again by the host 13 to 17 s later**. It was still in the store, and in the cache, 75 s after the delete.
- **Promise.** the rule for pins (deleted data still goes). deploy.md, Deleted data: snapshots "in seconds", caches "within 60 s". sandboxes.md, Shared data: while a descendant is corrupt, only what its ancestors "had stored at the fork" remains.
- **Trigger.** Fork; write to the parent, checkpoint and evict it (a pin); the fork becomes `corrupt` through damage to its own pack; delete the parent. From the code, a fork that awaits consent after a recovery, or has an epoch alarm, does the same without any damage.
- **Runs.** 2 of 2 fail. The control, with an intact fork, passes.
- **Former release.** Fails the same way.
- **Cause.** `crates/control/coordinator/src/hosts/roots.rs:165` answers "any object may be needed" if one loan has no roots, and ignores `loan.newest_writer`. The collector does use that (`controllers/collection/loans.rs:48`), and deletes the later packs. The purge then expedites the scrub of the missing pack, which stores it again (`crates/data/snapshot/src/scrub/mod.rs:139`). `scrub/erasure.rs:57` keeps every unpinned file, since it asks for `SnapshotId::OLDEST`.
- **Fix.** `list_roots` skips each loan whose newest writer precedes the object's. The purge finds the writers of unpinned files through the cached manifests. A file that no cached manifest identifies stays until the fork is repaired or deleted, or the cache evicts it.
- **Tests.** The case; `orderings/pin_evidence.rs` with `r35_loan_claims_later_captures`.
