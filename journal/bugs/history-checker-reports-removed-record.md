# The checker of the history load reported a removed record as omitted from a list

Found by a model that wrote none of the code, testing the core under a recorded load.

**How it showed.** `list_omits_session` for a deleted session whose objects a fault had taken away and put back.

**Cause.** The rule assumed that a record exists between any two replies that show it. A deleted record is removed after
`--deleted-retention`, and the leader [adds it again](../../docs/architecture.md#deleted-sessions) when it finds an object or a VM of the session.

**Fix.** A list may omit a session if the retention has passed since its delete began, the next reply shows it as deleted, and a
fault overlaps the time from the delete to that reply. `falsify_history.py` now omits an idle session, since any other may be such a record.

**Tests.** The case `tools/history_checker_rules`: one correct record fails with the former rule, and both versions reject three wrong ones.
