# Beyond the backlog, an unread handle delays its command (a limit)

Found by a model that wrote none of the code, testing [the backlog](slow-second-client-loses-output.md).

**How it shows.** With one handle unread, a second client stalls at 40 of 56 MiB in a guest of 256 MiB. Nothing is lost. By the code the
stall ends when the handle is read, or when the adapter closes it after `--client-timeout`.

**Cause.** At its budget the agent waits for the slowest stream.

**The attempt that failed.** An agent that skipped the slowest stream, with a notice, after the command had waited 5 s at the budget. The case
then passed. But a handle that read 100 kB/s without a pause got 26 of 70 MB, where the present agent delivers all of it: the hops' buffers
reopen in large steps, so a steady reader looks like an unread one. That trades a bounded delay for lost output, and was not kept.

**Why no rule does better.** Until it reads again, a late reader is the same as one that never reads. With finite storage and unlimited
output the agent must delay the command or discard that reader's output. A spill to the guest's disk only moves the bound, takes space
from the command, and enlarges snapshots; it was not built.

**Test.** The case `e2b/unread_handle_exhausts_backlog` asserts the delay, and that both clients then get all output.
