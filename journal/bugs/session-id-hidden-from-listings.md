# Some valid session ids were missing from listings

Found by a model that wrote none of the code, testing clients and object stores.

**How it showed.** On MinIO a session whose id ends in `__XLDIR__` died in a restore. On SeaweedFS one that
ends in `.versions` was never saved.

**Cause.** Ids are key segments, and those stores hide such directories.

**Fix.** A create and a template build refuse both suffixes. A restore lists a recorded session with such an
id by its own prefix. Of 13 names that were probed on both stores, among them `xl.meta`, `a.uploads` and
`a..b`, only these two were hidden.

**Cost.** Existing sessions keep their ids, and one that ends in `.versions` still cannot be saved on
SeaweedFS. Escaping the ids would have moved the keys of existing sessions on every other store.

**Tests.** `name_that_some_stores_omit_from_listings_is_refused`; the cases
`clients/session_id_hidden_from_minio_recovery` and `clients/session_id_breaks_seaweedfs_listing`.
