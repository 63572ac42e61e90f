# Background checkpoints of new pages were deferred for 20 minutes

Found by a model that wrote none of the code, testing the data path.

**How it showed.** After an agent restart, or after `verify` had stopped an upload, no background
checkpoint followed, and a crash of the VM lost writes that should have been saved.

**Cause.** The budget compares checkpointed bytes with distinct dirty bytes. An upload counted from
its start, even if it was never recorded. For an adopted VM the distinct bytes are unknown, and the
unsaved bytes stood in for them.

**Fix.** A checkpoint counts when it is recorded, and one that ends otherwise is due again at once,
after the usual retry delay. An unknown total defers nothing.

**Cost.** An adopted stand-in that rewrites the same pages uploads them at every checkpoint, as a QEMU
guest does.

**Tests.** `checkpoint_that_was_not_recorded_is_repeated_and_not_counted`,
`checkpoint_of_a_vm_with_an_unknown_total_is_not_deferred`, and the case
`data/background_checkpoint_wrongly_deferred`.
