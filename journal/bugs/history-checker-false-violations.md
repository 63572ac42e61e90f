# The checker of the history load rejected two correct records

Found by a model that wrote none of the code, testing the core under a recorded load.

**How it showed.** `wrong_bytes` after a rollback, and `unrequested_delete_or_metadata` in a run with restores.

**Cause.** A proxied write that overlaps a rollback hides where the lineage forked. The checker kept the highest fork that the reads
of that lineage allowed, although a later lineage could contradict it. It also dropped a delete that took effect before a restore and
ended after it, but kept the GET that showed the effect.

**Fix.** The checker goes back to the other consistent forks, and reports a violation if no sequence of forks explains all reads.
It now also excludes forks below the saved `write_sequence`. It keeps each delete that starts before the restore.

**Tests.** The case `tools/history_checker_rules`: its two correct records fail with the former rules, and both versions reject its
eight wrong ones. Of 27 recorded runs only the three false results changed, and `falsify_history.py` detects all 15 mutations.
