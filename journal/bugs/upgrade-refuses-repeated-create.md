# An upgrade refused the repeat of an E2B create

- **Found by** a model that wrote none of the code, with `store/upgrade_refuses_repeated_create`: 412 for the same request and `Idempotency-Key`.
- **Cause:** the hash covered the options' derived `Debug` output, which gained a field.
- **Fix:** `format_identities` writes the text of 0cb8704b explicitly, and also accepts that of e5be025f. A new encoding would have failed on the earlier adapters of a rolling upgrade.
- **Tests:** `identities_are_those_of_the_releases`.
