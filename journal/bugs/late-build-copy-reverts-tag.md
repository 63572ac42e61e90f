# A late registration of a build undoes a confirmed tag change in cell 2

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `region/late_build_copy_reverts_tag`, showed it.

**Harm.** After a 200 that moved `default` back to build 1, five of five new sessions in cell 2 started from the withdrawn build 2. Convergence repairs the tag within 10 s; those sessions keep the wrong image.

**Promise.** R41: "no copy between cells undoes a confirmed change"; cells.md: "Late copies are void"; R41.

**Trigger.** The `POST /v1/templates` of `template build` to cell 2 arrives after a later change of the tag. By the code, a slow copy of the build's data opens the same window, since its tags are read first.

**Runs.** 3 of 3 fail. `--control` passed, 2 of 2. **Former release:** fails too, 1 of 1, and does not repair the tag.

**Cause.** `copy_builds` (`crates/sandplane/src/commands/cell.rs`) registers the build with the tags that it read earlier. `add_build`
(`crates/core/lifecycle/src/cluster/catalog/tags.rs`) moves them without a generation, so no fence applies.

**Fix.** A later cell accepts a build without tags, and `copy_tags` sets them at its generation.

**Test.** `late_copy_of_a_build_moves_no_tag`.
