# A pack that arrived after its record's removal stayed for good

Found by a model that wrote none of the code, testing the data path.

**How it showed.** A delayed PUT reached the store after its deleted session's record was removed. No sweep found
it.

**Cause.** The sweep visited only sessions with a record.

**Fix.** The leader lists the store once in each `sweep_interval`. A session with objects, a tombstone and no
record gets its deleted record back, and is collected.

**Cost.** One listing of the whole store in each interval, once any record was removed.

**Tests.** `object_that_arrives_after_the_removal_is_collected`; the case `data/late_put_outlives_deleted_record`.
