# A request that a freeze cut overwrites a write of the next epoch

**Found by:** A model that wrote none of the code, reading the manual and testing QEMU guests.

**Symptom:** A command that had failed at its client started after the resume, on another host, and overwrote a later
acknowledged upload.

**Cause:** The request was in the agent's socket when the guest was saved. At the next handshake the init closed that
connection, and the agent still read and applied it.

**Fix:** The init resets the connections of the previous run before it admits a new request, and the agent checks for
a reset before each read. An upload syncs its data before the step that cannot be cancelled. A command that had
started continues, like any process. Both halves are in the guest, so existing templates keep the bug: the host cannot
reach the agent's socket buffers.

**Test:** `unread_request_of_a_reset_connection_is_not_applied`, `freeze_cuts_an_open_request` and the case
`qemu/cut_request_applies_after_resume`.

**Rejected:** A reset alone, because Linux delivers the bytes that preceded it. `getpeername` as the check, which was
tried: it also fails after an orderly close in both directions, and would drop the last bytes of an upgraded
connection. A request from the host as a barrier for old agents, which would not wait for the effects of a command.
