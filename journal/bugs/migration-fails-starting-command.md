# A migration failed a command that was starting

**Symptom.** Without any fault, `commands.run` raised `SandboxUnreachableException` with "connection closed before message completed", and the command
had started. [`run_guests.py`](../../tests/cases/history/README.md#linux-guests-in-migrations) saw 3 of 1,160 commands fail so in 652 migrations. Its first checker
excused any error within 25 s of a fault, and hid all three.

**Cause.** A migration waits for open requests, but not for streams, which the adapter continues from their first event. The host marked a response as a stream
when it had read that event, before it checked that it may still send it. A migration that waited for only this request then froze the VM on another thread, and the
check failed. The HTTP server discards its buffer after a body's error, so not even the response's head arrived.

**Fix.** The host marks a stream once its body is pending after a frame, which is when the server flushes. Only swapping the mark and the check would leave the
case of a second frame that is ready at once. A stream that is never pending delays the freeze by the grace period, as any other request does.

**Tests.** `stream_is_not_cut_before_its_first_events_are_flushed`. In `qemu/migration_fails_starting_command`, with 60 migrations, 8 of 59 commands failed before and 0 of 70 after.
