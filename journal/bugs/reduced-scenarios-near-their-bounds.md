# Two reduced scenarios cross a bound on some commits

Open. Each figure is among the slowest few samples of seed 0, and any change of simulated code draws them again.

| Scenario | Measure | Bound | On successive commits | Cause |
|---|---|---|---|---|
| `heartbeat-partition-dead-hosts` | `host_fault_p99_seconds` | 0.5 | 0.47, a pass, 0.53 | A restore is placed on a host as the partition begins, and waits about 0.2 s for its move |
| `idle-wave` | `wave_eviction_p99_seconds` | 5 | 1.0, 8.5, 4.3 | Not traced |

The 0.533 s is one resume, and was the same on two commits. Its host is cut off 23 ms after the assignment. The leader probes it after the adaptive restore delay (189 ms), waits `MIN_VERDICT_DELAY` (100 ms),
and moves the restore, which takes 174 ms on the new host; the answer takes 68 ms. Not tried: a first probe at the minimum of 150 ms, or one that overlaps the verdict's delay. Both probe more healthy restores.
