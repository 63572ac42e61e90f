# A host trusted a copy of the bucket

- **Found by** a model that wrote none of the code, with `store/scrub_of_bucket_copy_releases_pins` and `store/migration_from_bucket_copy_loses_saved_page`: the host became `drained`, and only the copy had a saved page.
- **Cause:** the scrub checked only the marker, and a migration passed unless a challenge had been missed. Only a report of a snapshot started one.
- **Fix:** each agent asks for a challenge, and neither releases a pin nor hands a VM over before it has found one. The scrub also repairs nothing while the timeline is sealed, since the copy could miss that.
- **Tests:** `scrub_of_a_copy_of_the_bucket_releases_no_pin`, `repair_in_a_sealed_bucket_releases_no_pin`, and `source_with_a_copy_of_the_bucket_hands_no_vm_over`, which no longer provokes a challenge first.
