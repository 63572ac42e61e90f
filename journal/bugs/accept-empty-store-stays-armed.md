# `--accept-empty-store` also accepted a volume that was unmounted later

Found by a model that wrote none of the code, testing the operator's procedures.

**How it showed.** Long after the documented use of the flag, the store started without its volume. The cluster bound the
empty mount point, an eviction saved there, and the session was dead when the volume returned.

**Cause.** The flag was evaluated every 10 s for the life of the process, and again after each restart.

**Fix.** The log records that a replica has used the flag, as soon as that replica has the cluster's store. A start
without it clears the record, and `--accept-empty-store=N` names a new use. `dev` passes a new number at each of its starts.
The options are in `../store-identity.md`.

**Cost.** An operator who leaves the flag in place must change it for a second loss. The log says so.

**Tests.** `acceptance_binds_one_empty_store_also_across_restarts`; the case `operator/accepted_empty_store_accepts_later_ones`.
