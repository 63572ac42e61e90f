# Acknowledged command output

A migration or a restart of the host's agent cuts a command's stream. What was in the sockets of the guest and the host is lost, and
the reader notices the cut only after it has emptied its own buffers. The guest agent knew neither how much had arrived, nor whether the reader would return.

| Option | Result |
|---|---|
| Only fail at a gap | Right, but most large outputs would fail in a drain. It remains the fallback, and is all that an earlier template gets. |
| Keep a cut stream's cursor | The cursor is ahead of the reader by all that was lost in transit, which can exceed the retained 1 MiB |
| Retain more | The socket buffers have no bound that the guest knows, and each command would take that memory |
| Acknowledgements | Chosen |

The adapter and `session exec` send a random reader id, and acknowledge each 256 KiB. The acknowledged offset takes the
cursor's role: the command waits while it is 1 MiB ahead, so the output that was retained anyway suffices. A command with less than 256 KiB makes no further request, unless its reader blocks or leaves.

A hold expires after 30 s without an acknowledgement, if its stream is cut or it delays the command. That also covers
an open stream, because 224 open requests leave no slot for acknowledgements, and would otherwise block all of their commands.
A reader that is blocked by its own consumer renews its hold every 5 s from another task, for 10 minutes without progress.
Renewals are activity, so they may not continue forever. A reader that leaves releases its hold.
