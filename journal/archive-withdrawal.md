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

## Outcome

The withdrawn commits were restored together with the replay, on a branch that reached main only once it passed. Running the ported cases on
real processes then found six regressions of the replay that its simulator tests had not, three of them stale reads; `swarm` found
needless recoveries in 0.6% of its seeds. So the replay as it stood at the withdrawal (c9867f8c) would have been unsafe to merge.
