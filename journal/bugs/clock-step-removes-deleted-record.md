# A step of the leader's wall clock removed a deleted record early

Found by a model that wrote none of the code, testing clock faults.

**How it showed.** The leader's clock was a day behind during a delete, and was then corrected. After 2 minutes instead of 12 hours the
session gave 404, and so did a repeated delete. No data was lost.

**Cause.** The [replicated retention](records-that-were-never-removed.md) began at a wall time. A comment accepted that a wrong clock shifts
the removal, but the manual promises a minimum.

**Fix.** The state has a clock that the leader advances by its poll interval while any record is removable. A replica does not count an
interval in which another leader has advanced it, unless that is the first interval after its own start.

**Cost.** One command a minute for as long as any record is removable. Time without a ready leader does not count.

**Test.** `steps_of_the_wall_clocks_do_not_shorten_the_retention_of_a_record`.
