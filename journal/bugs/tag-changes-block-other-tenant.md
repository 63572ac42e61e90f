# One tenant's tag changes make another's fail

**Found by:** A model that wrote none of the code, on real processes.

**Symptom:** Ten moves a second made another tenant's `template delete` fail over a link of 150 ms.

**Cause:** All templates shared one generation, and an update needed the current one.

**Fix:** The state records the generation of each template's latest change, and accepts any since. Requests and replies are unchanged.

**Test:** The case `store/tag_changes_block_other_tenant`, and `change_of_another_template_voids_an_update_only_before_version_6`.
