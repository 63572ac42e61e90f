# `remove` of `a/b/../../a` empties `a`, keeps it and succeeds (open)

Found by a model that wrote none of the code, testing the fixes of the guest agent.

**How it shows.** The directory stays, without its entries.

**Cause, from reading.** Only a last component of `..` is refused. Once `b` is gone the final `rmdir` gets `ENOENT`, which counts as success.

**Not tried yet.** Resolve the parent before the removal.

**Test.** The case `e2b/remove_through_parent_keeps_directory`.
