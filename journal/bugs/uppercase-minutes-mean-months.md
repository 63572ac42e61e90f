# `1M` was a month

- **Found by** a model that wrote none of the code, testing the CLI and the settings.
- **Symptom.** `--lease-duration 1M` gave a lease of 30 days.
- **Cause.** `humantime` reads `M` as months.
- **Fix.** `parse_duration` refuses that unit. The `idle_timeout` of the local store's profile has its own parser, and
  still accepts it.
- **Tests.** `bad_flags_and_variables_are_named_before_anything_starts`, and the case
  `operator/uppercase_minutes_mean_months`.
