# `cell sync` copies a revoked key from an unconfirmed bucket

**Found by:** A model that tested [the earlier fix](recovery-revives-revoked-key.md).

**Symptom:** Two cells were imported from a former bucket, and only cell 1 with `--abandon-timeline`. After `cell sync`, a revoked key got 200 there.

**Cause:** Until its hosts confirm its bucket, a cell refuses its keys but still lists them. The copy added them to the other cell, which ends
a suspension. The copy from cell 1 to a later cell had the same mistake.

**Fix:** Before a key is copied from such a cell, a new step asks its hosts, and the keys are read again. Skipping that cell's keys instead would lose
a key that only its backup has, since cell 1 would then withdraw it.

**Cost:** While an imported cell has no host, `cell sync`, `cell add` and the creation of a key fail if they must copy a key from it.

**Test:** `cell_whose_bucket_is_unconfirmed_confirms_no_key` has both directions. The case is `region/sync_confirms_key_of_unconfirmed_cell`.
