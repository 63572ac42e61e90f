# What a recovery reads instead of guessing

## Problem

Tests on real processes found about twenty bugs in the restore of a backup (`bugs/restore-*.md`). Most had one
of three causes: recovery guessed a fact that nothing stored, took a failed read or a timer for evidence, or
did not know about the restores and deletes that followed the backup.

## Options

| Question | Options | Choice |
|---|---|---|
| Where a session's parameters survive | An object written at each create: a create then needs the store. The manifest's `template`: a rewrite omits it on purpose. | A `lineage` in each manifest and each VM. Neither costs a request. |
| Where a VM keeps it | A file in its directory: lost with the disk, while the process lives. A new control command: a VM of an earlier release closes the connection, which looks like a failure. | The opaque page source. Every release returns it, and in earlier ones it names the base. |
| An unusable newest manifest | Retry: one damaged object blocks the cluster. Take an older one: it can lack saved work. | Record it as corrupt, and let the ordinary verification revive it. |
| Counters | A smaller gap and the wall clock: wrong after any clock error. The ids in the store: a VM may have stored nothing. | One object for each restore, written first. |
| End of the adoption | A timer in each leader term: still no evidence. The leader asks each host: blocks if only that direction fails. | Agents commit an inventory, which `drained` needs too. |
| Deletes | Repeat them by hand, as before | The tombstone precedes the 204. |

A manifest without a lineage keeps version 3. The first attempt wrote version 4 with an empty option for
those, and the one extra byte moved a seeded bandwidth test from above to below its bound (0.789 against 0.8).
That test's margin is small.

## Evidence

`Plan::run_with_restore` now restores up to three times from any earlier backup, half of them under a second
list of faults, while a client accepts rollbacks as early as it can. Catches in seeds 0..100:

| Planted bug | Runs |
|---|---|
| `r14_restore_ignores_lineage` | 88 |
| `r14_restore_ignores_tombstones` | 39 |
| `r1_restore_repeats_counters` | 5 |
| `r16_collects_newest_capture` | 5 |
| `r12_drained_without_inventory` | 3 |
| `r14_adoption_ends_by_timer`, `r16_adoption_forgets_base` | 0; tests of the state machine catch them |
