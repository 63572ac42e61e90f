# Returns during a drain through the store

## Problem

The first return to a VM on a draining host waited 1 s for its eviction, which set the p99 of returns during an upload. The last eviction, which no
return interrupts, could also start with 16 s of uploads left: 5 MiB was below `--precopy-min-size`, but shared a link of 3 MB/s. No event recorded
that step if an evict call had already made the session `evicting`, so the load generator counted the waiting return as a cold resume.

## Decisions

The options were compared by reasoning, not by measurement.

| Question | Chosen | Rejected |
|---|---|---|
| The first return | Is served at once. A small VM is then interrupted once more, by its last eviction. | A shorter wait: any wait is paid by every return, and an eviction takes at least 0.3 s. |
| When the last eviction starts | The dirty bytes would take 500 ms at the rate of the VM's previous round, its archiving included | A size limit, which knows nothing of congestion; the host's total rate, which many VMs share |
| A VM without a measured round | Takes one, unless it is clean | Assuming a rate |
| A writer that never fits | Four extra rounds, and then the eviction starts anyway, so a return can still wait long | No limit, which breaks R27 |

## Result

`latency/return_during_slow_drain` has 0.4 s as its longest gap between answers (one run on a busy machine). In the simulator a return is answered
within 200 ms while the host has no store (`returns_are_served_during_a_slow_drain_and_do_not_keep_it_from_ending`).

The workload that showed the misclassification has 8 sessions of 20 MiB, 3 MB/s of uploads and three drains. On seed 0 of the simulator its slowest
"cold" resume fell from 14.4 s at 90c3368c to 48 ms, and its slowest return during an upload from 18.8 s to 6 ms. The later run also has pins and live migration,
so this is not the gain of these changes alone.
