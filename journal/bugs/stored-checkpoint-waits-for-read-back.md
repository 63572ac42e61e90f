# A migration's read-back stops all saves if a checkpoint was in flight at its start

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `migration/stored_checkpoint_waits_for_read_back`, showed it.

- **Harm.** The source keeps acknowledging writes, but nothing is saved for up to 30 s beyond the due time. Its death lost 27 s of writes with a `max_unsaved_age` of 8 s. No transfer had started, and uploads took about 1 s.
- **Promise.** `max_unsaved_age`; sandboxes.md: "The source is still saved while it reads back its snapshot".
- **Trigger.** No fault before the death. `migrate` starts while an upload that `max_unsaved_age` does not require is in flight (shown with a `checkpoint` call), and the read-back is long (unpinnable packs, slow downloads). From the code, drains and idle checkpoints do the same, and the default age can lose about 45 s.
- **Runs.** 2 of 2 fail (27 s each). The control, where `migrate` follows the checkpoint, passes 2 of 2 and saves every 4 s.
- **Former release.** Fails too (27 s); it saved nothing in any migration. So 54be8908 is incomplete.
- **Cause.** `crates/core/lifecycle/src/vm/events.rs:125` withholds the stored snapshot until `is_checkpoint_due`, which depends on the time alone. Nothing wakes the VM's task or the reporter then: `uploads.rs:113` returns `Wait(None)`, `limit_wait` (`actions.rs:108`) omits `get_checkpoint_due_time`, and `get_upload_poll_time` (`unsaved_age.rs:71`) is `None` once a deadline exists. The next wake is the migration's 30 s stall timer. The withheld upload also blocks any new one.
- **Fix.** A migration's source wakes at the time that every other wait for `max_unsaved_age` uses, `get_checkpoint_poll_time`.
- **Tests.** The case; `a_checkpoint_that_precedes_a_long_read_back_blocks_no_later_one`, which failed before the fix.
