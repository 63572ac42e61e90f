# A gateway's 200 page counted as a tombstone

Found by a model that wrote none of the code, following up the leads of earlier tests.

**How it showed.** A restore deleted a saved session, and a create of an unused id gave 410.

**Cause.** The lookup ignored the body.

**Fix.** A body other than a tombstone's is a failed read. The search lists tombstones, and sends no lookup.

**Tests.** `body_other_than_a_tombstone_is_a_failed_read`; the case
`recovery/gateway_page_deletes_sessions`.
