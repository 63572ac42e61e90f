# A failed create returned another caller's session

- **Found by** a model that wrote none of the code, with `store/failed_create_returns_other_session`: 201 with the other caller's template and `metadata`.
- **Cause:** a lagging follower applied the failure and the next create of the id before the handler looked.
- **Fix:** before its reply the handler compares the session with its request. Two creates with equal bodies can still both get 201.
- **Tests:** `failed_create_does_not_return_the_next_session_with_its_id`.
