# E2B's list ignored snapshots

- **Found by** a model that wrote none of the code, with `agent/list_ignores_snapshot_template`: a sandbox from a snapshot was listed under its parent's template, and not under its own `template_id`.
- **Cause:** the filter and the description read different fields.
- **Fix:** both use `get_template_id`. A snapshot's id is accepted. A template's tag still gives 400, because sessions do not report theirs.
- **Tests:** the script.
