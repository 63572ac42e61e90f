# A full disk hides a host's store fault

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** A host with a full disk was cut off from the store and drained. For 80 s its session stayed
`evicting`, `fleet status` exited with 0 and `sandplane_host_store_is_failing` was 0.

**Cause.** `Host::check_health` returns one value, and `DiskFull` precedes the store faults. The metric and `fleet
status` derive from that value.

**Fix.** The store faults precede `DiskFull`. A failed read of the marker and a copied store also precede `DiskStalled`, which hid them too.

**Cost.** A host with both faults shows `disk_full` only once it can use the store again.

**Not covered.** `DiskStalled` still precedes denied or stalled PUTs, because a rollback's retry expects a `write_denied` host to complete a restore.

**Tests.** `a_full_disk_does_not_hide_a_store_fault`; the case `operator/full_disk_hides_store_fault`.
