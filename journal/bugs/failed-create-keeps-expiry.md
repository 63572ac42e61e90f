# A new session inherited the expiry of a failed create (fixed)

A model that wrote none of the code found it with `lifecycle/failed_create_keeps_expiry`. A session that had asked for no expiry was deleted after its
eviction.

**Cause.** A create continues the record of a failed one, and reset only its idle timeout.

**Fix.** It removes the expiry, and raises the generation of each updated setting.

**Cost.** None.

**Test.** `new_session_inherits_no_expiry_from_a_failed_create`.
