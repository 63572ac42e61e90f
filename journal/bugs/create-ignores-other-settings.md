# A create with other settings counted as a repeat

- **Found by** a model that wrote none of the code, with `lifecycle/create_ignores_other_rollback_policy`: a caller that asked for `manual` got 200 and an `automatic` session.
- **Cause:** the comparison listed fields by hand, and later ones were never added. After an update of the network policy it skipped that too.
- **Fix:** `has_initial_settings` destructures the request. The first update of a setting keeps the initial values, so a session that is never updated costs nothing more. `max_unsaved_age_seconds` is now compared too. A setting that was updated before rules version 6, or reset by an import, is not compared.
- **Tests:** `repeated_create_equals_its_original_in_every_setting`.
