# A guest request follows a migration into the default tenant's session

**Found by:** A model that tested tenants during migrations. Release 0cb8704b has the same code.

**Symptom:** A tenant's request through a coordinator or router read or wrote the default tenant's session of the same id, if that had last migrated
from the same epoch as its own did now. Without such a session, the request failed or waited instead of following its VM. On real processes 2 of 2
runs read and wrote the other session.

**Cause:** The coordinator sends a small request again once a migration has held it. It looked the new binding up by the `id` of the session
in its API form, from which the tenant is removed.

**Fix:** It uses the qualified id of the request's path. No other handler passes a name from a response to the state. Routers forward the caller's
own token, and the E2B adapter keys its cache by tenant.

**Test:** `request_that_follows_a_migration_stays_in_its_tenant`, and the case `region/migration_forwards_to_other_tenant`.
