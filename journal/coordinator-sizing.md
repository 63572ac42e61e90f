# Coordinator measurements

The sizing rules of `docs/deploy.md` derive from these runs.

One Raft group carries 800 hosts and 200,000 sessions in 700 MiB for each replica, and 8,000 hosts and
2,000,000 sessions in 2 GiB. On the machines below it sustains twice a wave of 60,000 evictions in 10 s,
but not three times. The leader's CPU is the limit.

**All figures on this page are from builds before release 9804ebf, and were not measured again.** They predate the
[read-back](../docs/storage.md#read-back) of evictions, and the rules below derive from them.

| Resource of a replica | Rule |
|---|---|
| Memory | 500 MiB, plus 44 KiB for each host, 1.2 KiB for each active session and 0.4 KiB for each idle or [recently deleted](../docs/architecture.md#deleted-sessions) one. Add 60% for overload. Double it for a replica that receives a snapshot beside its old state. |
| Cores | 4 for 800 hosts, at least 8 for 8,000 |
| Disk | Twice the snapshot of about 200 bytes for each session, plus the log. Every resume waits for two syncs in sequence. |
| Open files | Each host holds one, and a replica keeps other connections up to a quarter of the limit. Allow at least 65,536. |
| Commands | A cold resume takes 2, and a third that usually shares a batch. An idle eviction takes up to 3, and one more if its read-back outlasts its upload; under load a host batches them. |

## Machines

All figures are from virtual machines with AMD EPYC processors, 8 virtual cores and 32 GiB unless stated, a
release build, the default timeouts, fsync on, and no TLS. Eight busy threads run about six times as fast
as one, and up to 14% of the time is stolen. Traffic passes through user-space tunnels, which take 1 to 1.5
of a busy coordinator's cores, and a round trip takes 2.2 ms. Machines differ, so a figure depends on which
replica leads. The open-file limit is 20,000. Each figure is from one run unless it is a list.

## With synthetic hosts

Three coordinators, and four machines that each run a quarter of the hosts and clients; one also runs the
store. Percentiles are those of the worst of the four. Latencies cover the control plane only.

| | 800 hosts | 8,000 hosts | Target |
|---|---|---|---|
| Sessions, of which a fifth are active | 200,000 | 2,000,000 | |
| `commit`, 2,048 and 3,600 clients: commands/s | 47,600; 51,000 | 55,100; 56,800 | 100,000: missed |
| Its p50 and p99 with 2,048, ms | 41, 83 | 35, 79 | |
| `cycle`, 1,200 clients: resumes and evictions/s | 5,000 | 5,300 | |
| Wave: idle timeouts in 10 s, and resumes/s | 6,000, 68 | 60,000, 700 | |
| Resume during that run: p50 and p99, ms | 24, 42 | 29, 116; 30, 86 | p99 100: met in one of two |
| Idle timeout to `idle`: longest of a sample, s | 0.5 | 2.2; 2.2 | 5 |
| Leader killed during the wave: longest resume, s | 0.31 | 2.4 | 1: missed at 8,000 |
| Leader paused for 5 s instead | 0.68 | 2.5 | 1: missed at 8,000 |
| Leader killed during `commit`: longest request, s | 0.19 (1,024 clients) | 4.7 (2,048 clients) | 1: missed at 8,000 |
| Failed requests in those runs | 0 | 0 | 0 |
| Cores of the leader in the wave | 2.1 | 2.4; 2.7 | |
| Peak resident memory of the leader, without overload, MiB | 655 | 1,987 | 2,048 |
| Snapshot, MiB | 35 | 380 | |
| Restart until ready, s | 0.8 to 2.6 | 8.0 and 9.8; 8.2 to 10.2 for all three at once | 10 |
| An empty replica catches up during the wave, s | | 31 | |

With 80 hosts, 20,000 sessions and a faster leader, `commit` reached 69,000 and 73,000 commands/s with 2,048
clients, and 87,500 and 80,700 with 3,600.

### Beyond the design load

| At 8,000 hosts | Result |
|---|---|
| Twice the wave | Resume p50 43 ms and p99 413 ms; idle after at most 2.6 s; no failure; 2,093 MiB |
| Three times the wave | Overload; 3,187 MiB. An earlier build finished it with a resume p99 of 14 s. |
| `overload`, 15,000 resumes/s for 15 s | 35% were served, with a p50 of 2.1 s; 50% got 429; 5% failed with 503 or a closed connection; 11% were not sent. Throughput was 47% of `cycle`'s (target 80%). No host turned suspect. |

### Beside etcd

etcd 3.4.23 (Debian's `etcd-server`) runs three members on the coordinators' machines, in turn with
`commit`, for 10 s each. Each client swaps a 64-byte value of its own key by version, over gRPC, and
continues 100 ms after an error. The coordinators keep serving their hosts meanwhile. etcd also keeps every
revision on disk, which the coordinators do not.

| Hosts | Clients of `commit` and of etcd | `commit`, /s | etcd, /s | Ratio (target 5: missed) | p99 of `commit` and of etcd, ms | etcd's errors, /s |
|---|---|---|---|---|---|---|
| 800 | 2,048; 1,024 | 47,600 | 12,600 | 3.8 | 83; 256 | 1,100 |
| 8,000 | 2,048; 2,048 | 55,100 | 12,600 | 4.4 | 79; 467 | 4,900 |
| 8,000 | 3,600; 1,024 | 56,800 | 13,200 | 4.3 | 127; 234 | 3,100 |

## With real agents

Three coordinators with 4 cores each, 800 agents on 13 machines, 200,000 sessions of which 40,000 start
active, and one `sandplane store` on `tmpfs` with the reference latencies and no bandwidth limit. One run
of commit 694221d, with `--store-spare-connections 2` on the hosts:

```sh
sandplane bench --workload workloads/fleet-small-sandboxes.toml --coordinators URLS \
  --s3-endpoint URL --store-admin-token-file FILE
```

**Scaled down:** a sandbox has 1 MiB of memory and 1 MiB of disk, 96 KiB of data, a 32 KiB working set
and no template, and gets a request every 20 s. Evictions are requests instead of idle timeouts.
So this measures the control plane, not data transfer. Resumes are not pinned, so placement prefers the
host that has the session cached.

A second `bench` raced 64 clients with [random operations](../workloads/README.md#random-operations) on 96
sessions from second 54 on. The checkers found **no violation** in 2,038,261 requests with 878,205 verified
answers, and 10,096 sessions were compared in full. No lease expired, and nothing was rolled back.

| Interval, with 70 resumes/s | Resumes | First resume and answer: p50, p99, maximum, ms | Also |
|---|---|---|---|
| No fault, 30 s | 2,121 | 72, 166, 283 | |
| 6,000 evictions in 10 s | 756 | 61, 131, 171 | All idle after 10.5 s; p99 0.6 s each |
| 307 hosts cut from the coordinators for 90 s, within 110 s | 8,131 | 71, 259, 597 | About 500 restores moved |
| 6,000 evictions, and the leader killed 5 s after the last, within 30 s | 2,265 | 59, 149, 229 | No failed request |

No resume of an idle session was missed. A session whose eviction is pending on a cut host cannot return
until that host answers, because its VM may be running or frozen. In the partition 262 returns found an eviction
pending, and 36 of them and 7 later requests missed the 60 s timeout. A replica peaked at 560 MiB, and
averaged 0.6 to 0.7 cores, setup included.

## The load generator

`sandplane load hosts` registers synthetic hosts. They use the agents' messages and failover code, have
no VMs, and report each assignment as done at once. Their snapshots do not exist, so every `load`
command refuses a cluster that has another host. Each has its own stream to every replica.

```sh
# Needs three coordinators and a store, and no host agent.
export SANDPLANE_COORDINATORS=URLS SANDPLANE_API_TOKEN_FILE=operator-token
sandplane load hosts --hosts 800 --node-token-file node-token &
sandplane load populate --active 40000 --idle 160000 --clients 400
sandplane load wave --resume-rate 70 --evictions 6000 --spread 10s --duration 24s --idle-after 8s
sandplane load commit --clients 2048 --duration 10s
cargo run --release -p sandplane-load --example etcd_compare_and_swap -- HOST:2379,HOST:2379,HOST:2379 2048 10
```

| Command | Load |
|---|---|
| `populate` | Creates `--active` and `--idle` sessions, from `--template` if given. The other commands need the same two counts. |
| `commit` | Each client checkpoints an idle session of its own: one request, one epoch comparison, one command. |
| `cycle` | Each client resumes and evicts idle sessions: two requests, and four or five commands. |
| `contend` | All clients resume one idle session at once, round after round. |
| `wave` | Open-loop resumes, and evictions after a third of `--duration`. They are evict requests, or with `--idle-after` idle timeouts that it sets during that time beforehand. A sample is timed until `idle`. It restores the population afterwards. |
| `overload` | Open-loop resumes at `--resume-rate` without retries, each followed by an eviction. It counts the 429s, and fails if a host turns suspect. |

To spread the load over machines, give each `hosts` process its own `--first-host`, `--listen` and
`--advertise-url`, and each client process its own `--shard`. The command rate in a report is that of
the whole cluster. `--json` prints the report as one line.
