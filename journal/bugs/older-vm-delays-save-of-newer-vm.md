# A stale VM that is reported first delays the save of the newer VM

Found by a model that wrote none of the code, testing rollbacks and the adoption of VMs after a restore.

**How it showed.** After a restore without hosts and with the right bucket, one host reported a VM that had already been evicted, and
then another reported the session's newer VM. A third host stayed off. The second host rebooted 6 s later without having stored a
manifest, and the rollback lacked its write. With the other order of the reports, the rollback had the write.

**Cause.** While the store is unconfirmed, `adopt_for_eviction` only awaits a VM that would replace the adopted one. That is the
cost of [another fix](unconfirmed-store-retires-accepted-vm.md), before which this case passed. An `expired` host delays the
confirmation by `--suspect-timeout`, and a host that dies with a lease delays it until that lease expires.

**Fix.** The newer VM is adopted at once. The older one loses its assignment and stays frozen. Its agent does not report it again,
so the session lists it in `deferred_retirements`, and `ConfirmStore` retires it. Its host is not `drained` until then.

**Cost.** Format version 4 gains two fields, and `ConfirmStore` scans the sessions. Until the confirmation, the host's VM count omits
the older VM. A VM still waits for that of an earlier session with the same id, as it does with a confirmed store.

**Tests.** `search_of_an_unconfirmed_store_supersedes_no_vm`, `host_with_a_deferred_retirement_is_not_drained`, and the case
`operator/older_vm_delays_save_of_newer_vm`.
