# Replicas that restarted empty made hosts erase every pin

- **Found by** a model that wrote none of the code, with `store/empty_replicas_erase_pins`: after the documented recovery the session was `dead`.
- **Cause:** an agent removed all files of other clusters at its start. The scrub would also have released them, and so would the delete of a session with the same id.
- **Fix:** they stay, like that cluster's VMs. Unpinned ones are evicted first, and pinned ones block `drained`.
- **Tests:** `other_cluster_neither_scrubs_nor_erases_the_files_of_a_session_with_the_same_id`, which replaces a test that asserted the removal.
