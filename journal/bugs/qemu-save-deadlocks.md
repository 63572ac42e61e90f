# A checkpoint or eviction deadlocked a healthy QEMU guest

Found by a model that wrote none of the code, testing the SDKs and the command line on a busy machine.

**How it showed.** Without an injected fault, 2 of 584 checkpoints of four guests on three cores did not return. Those guests answered
no command and stayed `evicting`. The probe of `template build` hung in 4 of 276 runs, and reported `cannot confine QEMU`.

**Cause.** `save_state` awaited the reply to `migrate` before it read the migration socket. If QEMU's migration thread ran before its
main thread had replied, it filled the socket while it held the global lock, so the reply was never sent. The probe blamed the
confinement because its unconfined repetition did not meet the race.

**Fix.** The socket is read from before `migrate` is sent. `load_state` keeps its order: it writes only after the reply, and
concurrently with its polls.

**Rejected.** A larger socket buffer, because the stream's size depends on the devices and on QEMU's version.

**Cost.** None.

**Tests.** `qemu/delayed_qemu_deadlocks_pause` delays QEMU's main thread, and fails without the fix. `qemu/qemu_save_deadlocks`
is the original race: 0 of 797 checkpoints failed with the fix.
