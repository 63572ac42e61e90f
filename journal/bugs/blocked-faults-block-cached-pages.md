# In a store outage, cached pages waited behind pages of the store

Found by a model that wrote none of the code, testing the data path.

**How it showed.** With 32 blocked reads in a VM, its read of a cached template page got no answer in 70 s. With 144
blocked reads on a host, that of another VM took 21 s.

**Cause.** A VM's 16 slots for faults, and the host's 128 reservations for urgent reads, were held across requests to
the store, and a cached page needed one of each.

**Fix.** A fault tries the cache before it queues for a slot, and decodes a cached frame in a budget of its own, 32 MiB.
A fault that misses reads the cache once more when its turn comes, since an earlier fault may have filled it.

**Tests.** `cached_pages_are_served_while_other_faults_wait_for_the_store`, and the case
`data/blocked_faults_block_cached_pages`.
