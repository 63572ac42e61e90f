# Upload scheduling

## Problem

Uploads took packs in rotation, so all of a host's uploads ended late, and one for which a user waited
was as slow as the rest. Each pack retried by itself, so the request rate in an outage grew with the
number of packs.

## Order

`cargo run -p sandplane-snapshot --example upload_wave` runs the real engine in simulated time. Each of
10 hosts saves 8 sandboxes of 26 to 556 MiB at once, and an urgent one of 120 MiB half a second later.
Times are seconds.

| Store MB/s for each host | Order | Mean | Median | Last | Roofline | Urgent |
|---|---|---|---|---|---|---|
| 2.5 | Shortest first | 114.6 | 90.5 | 261.0 | 260.9 | 42.2 |
| 2.5 | FIFO | 160.2 | 168.5 | 261.1 | 260.9 | 42.2 |
| 31.2 | Shortest first | 9.8 | 8.0 | 21.1 | 20.9 | 3.1 |
| 31.2 | FIFO | 13.1 | 13.5 | 21.0 | 20.9 | 3.1 |
| 1,250 | Shortest first | 0.48 | 0.41 | 1.01 | 0.52 | 0.23 |
| 1,250 | FIFO | 0.53 | 0.51 | 0.99 | 0.52 | 0.23 |

Shortest-first lowers the mean by 28% in a congested store, and the wave ends at the same time. FIFO
remains as `EngineConfig::upload_order`. Rotation was not measured.

## Window

Order matters only if packs wait on the host, where they can be reordered, and not in the store.

Wrong guess: that the window could start at `max_requests` and shrink on feedback. A congested store
gives no feedback until the first PUTs end, and the urgent upload waited behind all of them.

| Initial window | Urgent at 2.5 MB/s | Urgent at 31.2 MB/s | Last at 1,250 MB/s |
|---|---|---|---|
| 128 | 77.8 | 5.9 | 0.92 |
| **16, and again whenever the host is idle** | 42.2 | 3.1 | 1.01 |

Alone on its host's share the urgent upload would take 20 s at 2.5 MB/s. It still shares that with the
16 packs that were already sent.

A fixed latency threshold was rejected, because it would throttle a store whose connections are
merely slow. A PUT is compared with the fastest recent one of its size. A host that has seen only a
congested store therefore has no good baseline, and shrinks its window late.

## Failures

A pack that held its slot through the whole backoff would let one failing prefix block the host. One
that released it at once would leave the request rate unbounded. It holds the slot for 100 ms: in
`outage_limits_the_request_rate_and_the_window_recovers`, 32 uploads send at most 600 requests a
minute, and end within 5 s of the outage.

A batch whose capture does not answer releases its slot after 1 s. Otherwise one hung VM would stop
every upload of a host whose window is 1.

## One host that lags in a long wave

In 1 of 9 seeds `fleet-roll-full` took 3,587 s instead of 3,270 s, and failed its bound. We infer the cause from
the code: the host that made the lone upload before the wave knows the idle store's latency, while the others first
measure a congested one. They grow their windows to 128, and it stays at 4 until its baseline has risen by 1/256
for each PUT, which takes most of the wave. The baseline now rises by 1/256 of each PUT's *duration*, so the
window grows after 50 to 100 PUTs whatever the host saw before.

| `wave_seconds` at the reduced size | Before | After |
|---|---|---|
| `fleet-roll-full`, the two slow seeds of 0 to 5 | 3,416; 3,438 | 3,370; 3,361 |
| Its other four | 3,339 to 3,344 | 3,339 to 3,344 |
| `fleet-roll-congested`, seeds 0 to 9 | 3,042 to 3,511; mean 3,293 | 3,329 to 3,558; mean 3,437 |

**The congested roll got 4% longer**, with the same misses. We did not establish why. At full size it now
takes 3,471 to 3,495 s on six seeds, and `fleet-roll-full` takes 3,268 to 3,270 s on all of ten.
