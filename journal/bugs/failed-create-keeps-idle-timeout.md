# A new session inherited the idle timeout of a failed create

- **Found by** a model that wrote none of the code, testing the lifecycle API.
- **Symptom.** `idle-timeout` was set while a create was in progress, the create failed, and the next session with that id was
  evicted after 2 s instead of 5 minutes.
- **Cause.** A failed create keeps its record for the epoch, and the next create copied all of it.
- **Fix.** From rules version 4, the create resets the timeout and raises its generation, which voids duplicates of the update.
- **Tests.** `session_does_not_inherit_the_idle_timeout_of_a_failed_create`, and the case `core/failed_create_keeps_idle_timeout`.
