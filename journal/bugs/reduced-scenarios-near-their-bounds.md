# Two reduced scenarios cross a bound on some commits

Open. Each figure is among the slowest few samples of seed 0, and any change of simulated code draws them again.

| Scenario | Measure | Bound | On successive commits | Cause |
|---|---|---|---|---|
| `heartbeat-partition-dead-hosts` | `host_fault_p99_seconds` | 0.5 | 0.47, a pass, 0.53 | A restore is placed on a host as the partition begins, and waits about 0.2 s for its move |
| `idle-wave` | `wave_eviction_p99_seconds` | 5 | 1.0, 8.5, 4.3 | Not traced |
