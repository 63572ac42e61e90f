# A suspension of keys spreads to healthy cells

**Found by:** A model that tested [the earlier fix](recovery-revives-revoked-key.md), which caused it.

**Symptom:** After cell 1 had suspended its keys, the healthy cell 2 lost all keys within 5 s, and `cell sync` restored none. If cell 2 still had
rules version 5, `cell sync` revoked them for good.

**Cause:** Cell 1 stayed open if it got `--abandon-timeline` after its import's `cell sync`, or replayed an archive with a gap under rules version 5.
`cell sync` asks the other cells only if cell 1 is not open. The copy took a suspended key for a missing one.

**Fix:** Each suspension makes a cell await `cell sync`. A copy also leaves a key alone that its source has suspended, which covers a suspension
during a `cell sync`. That is safe: the other cell has either lost no revocation, or refuses keys until it has suspended its own.

**Cost:** A cell that gets the flag late creates no session until another `cell sync`.

**Test:** `abandonment_after_a_synchronization_removes_no_key_from_another_cell`, and the cases `region/late_abandonment_withdraws_keys` and
`region/suspension_spreads_to_other_cell`. Only the latter has rules version 5.
