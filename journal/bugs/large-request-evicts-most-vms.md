# One large resume evicted 68 of 100 sessions (fixed)

A model that wrote none of the code found it with `lifecycle/large_request_evicts_most_vms`. It needed 18.

**Cause.** The reserve was 2% of the number of VMs, each with the size of the latest request.

**Fix.** It is also at most 2% of the hosts' memory and disk.

**Cost.** A run of very large requests has no reserve, and each waits for its evictions.

**Test.** `reserve_for_large_vms_is_a_part_of_the_capacity`.
