# Returns on a slow link to the store

## Problem

With 125 MB/s for 16 hosts, returns took 153 / 12,501 ms (p50 / p99), and a store fault 288 ms.

## Cause

The link holds 1.5 connections, so a host's fair window is under 0.1. The window's floor is 0.25, the elevated queue has four times that, and after two rounds at the floor the congested rate becomes the
baseline. The window then grows, and repeats this at each slower rate. In the simulator it averaged 7.3, and a fault's body took 1.4 s.

## Design

A second limit follows the faults, which are what a return waits for. A fault is slow if its body takes over 12 ms and four times as long as at the best rate of the last 10 minutes. Two in a row divide the limit by their excess,
down to 1/64, if the last decrease has taken effect. Another fault multiplies it by 1.05, and it doubles every 4 s, so every load ends. Hosts need no messages: each that has unloaded VMs faults on the same link.

Working sets are no signal, since their own parallel reads fill such a link. Nor are bulk reads: a lone host on a slow link would then leave it idle for nobody.

## Floor

In `scenarios/slow/link.toml`, 38% of the returns are cold, so the fleet's p99 is their p97. A queueing model has 2.1 such returns a second share the link equally among their requests: the working set in ranges of 1 MB, and then
11 serial faults for 24 MiB. It gives 0.87 s on an unlimited link, and **1.2 s** on this one. With the later faults of VMs that stay unloaded, 45 MB/s in all, it gives 1.5 s.

## Measurements

*Simulated:* that scenario, about 470 returns. The first minute is that of a lone host with a link of 300 MB/s and full-size sandboxes, whose p99 is 4.7 s without the limit.

| Design | p99, s, by seed | The lone host's first minute, p99, s |
|---|---|---|
| No limit | Miss; the p90 is 20 | 4.7 |
| No background loads at all | 3.5 | |
| A slow fault divides the limit by 1.25 (half the fleet and link) | 23 | |
| It divides by its excess | 1.7 | |
| The same, and bulk reads count as faults | 4.7 | |
| The same with 7 ms, a floor of 1/128 and slower growth | 1.3 | |
| Two slow faults in a row | 2.2, 2.2 | **41** |
| And no decrease while earlier bulk reads are in flight | 2.2 | 5.2 |
| **And none for a fault that began before the last decrease** | 2.9, 2.7, 3.1; on later code 2.9, 2.3 | 5.2 |

The version with 41 s reached the main branch. A VM's own load on a full host link slowed its faults, and their decreases multiplied before any had an effect. A burst of 32 concurrent faults did the same:
a load of 3 s then took 32 s, and with the last rule takes 9. That rule costs this case 0.6 s. We kept it because a full host link is the more common case.

**The target of 2.4 s is missed in most seeds.** Where we looked, most of the slowest returns began in the first 20 s of the fault, while each host had yet to learn of it from its own faults. A signal between hosts was not tried.

**With full caches the limit does not help.** With caches of 2,200 MiB the simulated p99 is 4.1 s. On 16 separate hosts, ef3a7ff7 missed 100 of 352 returns, and 0cb8704b 8 of 337. The link was full,
evictions waited 83 s for their read-backs, and all slots were taken. That build evicts the packs of running VMs, and R30 then needs a download for each eviction: at about 86 MB, 5.6 evictions a second need four such links.
The limit's own share of that result was not isolated.

**Cost.** The link is 90% used instead of 98%. A host whose limit has reached the floor needs up to 24 s without slow faults to regain one connection.
