# Withdrawing the archived log until it can be replayed

## Problem

The archive's writer, the waits and sealed bucket moves were merged before the replay that gives them their purpose. In that state, at
b5d15f6b, move records were no longer written, seven tests of a lost log failed and were ignored, and a delete gave 503 at 6 s of store
latency (`operator/slow_store_times_out_cli_delete`). The former recovery had lost protections, and nothing replaced them.

## Options

| Option | Verdict |
|---|---|
| Keep the writer and the waits without the replay | Rejected for the regressions above |
| Merge the replay | Rejected: an earlier revision passed 61 of 77 orderings, and it never ran on real processes |
| **Withdraw them, and keep their commits in the history** | Chosen |

The wrong guess was that each step could stand alone. The waits change what the former recovery finds, so they must arrive with the replay.

## Where the work is

| Commit | Contents | State |
|---|---|---|
| b5d15f6b | Writer, waits, bucket moves, streamed backups, single deletes, numbered node messages, HTTP/2 | Reduced scenarios, three full-size ones, the dashboard, the SDK example and 52 of 54 required cases pass. The tests do not compile. `e2b/http2_streams_are_independent` ended with a connection reset. |
| 1ebe0989 | Tombstones wait for their archived delete | Tested only before its rebase |
| c9867f8c | The replay | Not run |
| 10085eae | Removal of the hints | Unfinished; needs the replay |
| cc2ac510 | The recovery cases, ported | Three were run |
| 775ecb62 | Placement by one score, and the refusal of a restore on a full disk | Orderings pass; no `swarm` or scenario was run |
| de6abfe3 | Work toward `max_unsaved_age` | Unfinished |
| cecbda8d | The guests' network, and container images | Not run in CI |
| 025c0d94 | The gated switch of R28, and the feature for test tools | Its new tests passed in a copy |
| b3a98318 | Numbered fields, controllers and the loss fixes, without the archive | Its checks did not finish |
