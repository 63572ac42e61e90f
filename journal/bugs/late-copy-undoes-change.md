# A late copy undoes a revocation or a tag's move

**Found by:** A model that wrote none of the code, on real processes.

**Symptom:** A key's addition or a tag's move gave 503, and the operator took it back, with success. The delayed copy then reached cell 2, and applied.

**Cause:** The second copy found no difference, so it wrote nothing that could make the first one void.

**Fix:** Every cell records a revocation, also of a key that it lacks. Before it copies quotas or tags, the router raises their generation in the target.
A copy of tags no longer reads a new generation for its old values.

**Cost:** One more archived commit in each later cell for each such change.

**Test:** The cases `store/late_key_copy_undoes_revocation` and `store/late_tag_copy_reverts_cell`.
`confirmed_changes_hold_and_cells_converge_with_lost_late_and_repeated_copies`, with the planted bugs `r41_forgets_unknown_key` and `r41_late_tag_copy_applies`.
