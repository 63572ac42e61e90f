# Existing sessions stayed in directories that some stores hide

Found by a model that wrote none of the code, testing clients and object stores.

**How it showed.** A session that an earlier release created with an id that ends in `.versions` could not be saved
on SeaweedFS. One that ends in `__XLDIR__` was not found on MinIO by the restore of a backup that lacks it.

**Cause.** Only new ids were checked. On MinIO no listing of the parent shows such a directory, with or without a
delimiter. SeaweedFS lists nothing even under its own prefix.

**Fix.** `EscapingStore` writes these sessions' objects to `sessions/@ID@/`, and reads, lists and deletes in both
directories. The leader writes a note for every such record at its start, and the search lists each noted session
by its own prefix. A session that only an earlier release has known, and that the backup lacks, has no listed key
on MinIO, so take a backup after the upgrade.

**Cost.** Only for such ids: two requests for a listing, a delete, or a read of an earlier object.

**Rejected.** The directory `ID@`: SeaweedFS returned its keys for the prefix `ID/`.

**Tests.** `session_with_an_unlisted_id_continues_in_an_escaped_directory`; the cases
`clients/existing_id_hidden_from_minio_recovery` and `clients/existing_id_blocks_seaweedfs_drain`.
