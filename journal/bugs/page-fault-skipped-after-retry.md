# A page fault was skipped after clients retried

Found by a model that wrote none of the code, testing the data path.

**How it showed.** After a store outage of 3 s, in which 16 reads timed out and were repeated, a 17th read stayed
blocked on a healthy cluster.

**Cause.** The agent asks for the fault after the previous one. A fault that was cancelled and raised again stood
behind a newer one, which the VM then took as reported.

**Fix.** The VM marks each entry of its queue that it has reported, and starts from the oldest fault if the previous one
has no mark. The agent also keeps asking while its faults wait for the store, which nearly closes the interval for a VM
of an earlier release. Numbering the faults would have changed a message that such a VM reads.

**Tests.** `fault_is_reported_although_the_previous_one_was_raised_again_behind_it`, and the case
`data/page_fault_skipped_after_retry`.
