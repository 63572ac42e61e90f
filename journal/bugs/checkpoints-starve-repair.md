# A session in use could go without the repair of a damaged pack

Found by a model that tested the fixes after 0cb8704b on real processes.

**How it showed.** A resumed VM lacked a page whose pack was damaged in the store and intact in another host's cache. The store was limited to 20 MB/s.
While a client wrote to the VM, a read of that page was still blocked after 60 s, and the snapshot showed `incomplete`. Without the writes the read returned after 23 s. Release 0cb8704b took 34 and 36 s with them.

**Cause.** Each checkpoint of that VM is an `incomplete` rewrite, and replaces the snapshot that the leader is verifying. `read_with_repairs` asks no host for an object of a replaced snapshot, because the collector may have deleted it.
The repair therefore needs a verification that ends between two checkpoints.

**Fix.** The leader also repairs an object to which the latest saved snapshot refers. That costs one read of a manifest, only after damage. A collected object is in no such manifest, so it is still not stored again.

**Test.** The case `data/checkpoints_starve_repair`. It has no deterministic test.
