# The upgrade broke programs with e5be025f's Rust client

- **Found by** a model that wrote none of the code, with `operations/upgrade_breaks_released_rust_client`: "unknown field `tags`", and "unknown variant `migration`".
- **Cause:** types that are both request and reply refuse unknown fields, and the changelog lacked the step.
- **Fix:** the changelog has the step, since those binaries cannot change. The client now skips unknown fields. An unknown variant still fails.
- **Tests:** `later_fields_are_skipped_and_invalid_ones_are_not`.
