# A capture that failed to open blocked an eviction

**Found by** a model that wrote none of the code, testing an eager Linux guest on a Btrfs that had aborted.

**How it showed.** The session stayed `evicting`, and no rollback was offered.

**Cause.** Only failed reads of an open capture counted towards an unsavable VM.

**Fix.** A failure of `Vm::capture` counts too, once the delay between uploads has reached its limit of 5 s. The eviction then gives up
after about 21 s, and keeps the VM. Counting every failure was rejected: three take 0.3 s, so a short fault would offer a rollback.

**Cost.** A longer fault that heals shows `rollback_required` until the next attempt, as unreadable pages do.

**Tests.** `eviction_gives_up_only_if_its_captures_keep_failing_to_open`, and the case `disk/failed_capture_blocks_eviction`.
