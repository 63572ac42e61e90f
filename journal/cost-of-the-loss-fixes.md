# What the fixes of lost data cost the main job

`sandplane bench --workload workloads/resume/main-job.toml`, on stand-in processes and an otherwise idle machine with 32 cores. Three alternating runs of each
commit, with about 1,126 returns each. No run had a violation or a missed return. Times are p50 / p99 in ms.

| | 0cb8704b | 62d1228c |
|---|---|---|
| Returns, run 1 | 111 / 302 | 104 / 254 |
| Returns, run 2 | 104 / 368 | 104 / 359 |
| Returns, run 3 | 108 / 238 | 104 / 227 |
| Eviction to `idle`, p99 of each run | 2,509; 2,639; 2,631 | 2,491; 2,452; 2,381 |
| CPU seconds of each run | 3,658; 3,390; 3,490 | 3,365; 3,397; 3,340 |

The p99 varies more between runs than between the commits, so this shows no cost. The workload's VMs live too briefly for the earlier checkpoints to matter;
[the simulated waves](unsaved-work.md) show their cost.
