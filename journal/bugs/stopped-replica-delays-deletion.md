# A stopped replica kept a third of the deleted data for hours

Found by a model that wrote none of the code, testing the core.

**How it showed.** With one replica down, a third of the deleted sessions kept their objects until the next sweep.

**Cause.** Each replica collects a fixed share of the changed sessions, whether or not the others run.

**Fix.** The leader also collects the deleted sessions of the other shares, 5 to 10 s later.

**Cost.** One more listing for two of three deletes.

**Tests.** `deleted_data_is_collected_whichever_replica_is_down`; the case `core/stopped_replica_delays_deletion`.
