# The record of a revoked key is overwritten with other bytes (open)

A sweep of 11d01147 found it, and a model traced it. The product breaks the monitor's rule that an object never changes, but nothing is lost and the key stays revoked.

**Symptom.** `swarm` seed 8204777 fails `object_overwritten` for `restores/revoked-HASH`. A key is revoked while the bucket is sealed, the cluster opens another timeline, and the client repeats its call.

**Cause.** `removal_records.rs` has two writers of that object. `copy_removal_record`, which 17b9d296 added for the abandonment of a bucket, stores the object's own key in it.
`write_removal_record`, which serves the call, stores `removed\n`. The record of a deleted tenant has the same two writers. The only reader, `list_removal_records`, uses the names and never the contents.

**No fix was tried.** Both writers should store the same bytes.

**Test.** `seed_that_repeats_a_revocation_in_a_new_bucket_passes`, an expected failure. Any change of simulated code changes what its seed does.
