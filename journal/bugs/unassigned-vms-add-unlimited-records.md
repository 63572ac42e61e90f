# One host could add records without limit

Found by a model that wrote none of the code, testing the limits of what a host can report.

**How it showed.** A host with `--max-vms 4` reported 500 VMs of sessions that never existed, and the state got 500 records.

**Cause.** Each unassigned VM is evidence of a session that the state lacks, so it gets a record or a lookup. Each VM of a
known session gets a retirement. Nothing counted them.

**Fix.** A host's record holds the ids that only its reports have added, over all of its incarnations: at most twice its
`max_vms`, between 64 and 8,192. An id leaves when a client resumes the session, when its record is removed, and at a
restore. Retirements stop at twice that number of assignments. A report beyond a limit changes nothing, so the host keeps
the VM and repeats it. Sessions that clients can see do not count, so no adoption of their VMs is delayed.

**Cost.** One more field of a host in format version 4.

**Rejected.** A limit on alarms alone leaves the records that lookups add. A plain counter never recovers, and a host that
returns after its sessions' records were removed uses some of it each time.

**Tests.** `host_adds_a_limited_number_of_records_until_one_is_removed`, `host_adds_a_limited_number_of_retired_vms`, and the
case `core/unassigned_vms_add_unlimited_records`.
