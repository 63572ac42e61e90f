# An import revived a session whose delete had been slow (fixed)

A model that wrote none of the code found it with `operations/import_revives_slowly_deleted_session`. The store took 6 s for each request, and the
sessions owned no collectable object.

**Cause.** A delete gives up its tombstone after 5 s, and an expiry writes none. The collector wrote it only before it removed an object.

**Fix.** The collector writes it for every deleted session that lacks one.

**Cost.** One GET for each collection of a deleted session without objects.

**Test.** `expired_session_without_own_objects_gets_a_tombstone`.
