# Live migration

## Problem

A drain sent every sandbox through the store. Its user waited 250 to 500 ms on an idle store, and a congested roll took an hour.

## Roofline

The pause needs a freeze and a capture, two round trips to the source, the load of the device state, one commit for the activation, and the client's
resume, which is a second commit. With commits of 3 ms that is about 10 ms, plus the last round's bytes at the link's rate.

## Decisions

The options without a number were rejected by reasoning.

| Question | Options | Choice |
|---|---|---|
| What crosses the link? | All pages; packs in the snapshot format; or the raw pages written since the saved snapshot | The last. The destination's restore is an ordinary one with a peer, and the transfer is one step before its device state is loaded. So lazy and eager restores, the stand-in and QEMU share it, and QEMU needed no code of its own. Packs would need a manifest that no store has. |
| Who drives the rounds? | The source streams; or the destination pulls | Pulls. Socket buffers would hide megabytes from a sender, which then freezes too early. Each pull can be repeated. |
| How are the rounds tracked? | A second bitmap; or captures with ids of their own | Captures. One rule was added to the tracker: a round keeps the snapshots' baselines, or an abort would force a full capture. |
| What fences an abort? | A new epoch; or the retirement of the destination's VM id | The id. A new epoch freezes the VM and aborts its open requests, so each failed destination would have hurt a healthy source, and an evict call would have outdated its own epoch. The cost is that a VM id can exceed the epoch, and the next one must skip it. |
| Who aborts? | A controller with timers; or the state machine and the source | The latter. Every write of a session checks its migration's conditions in one function, and the source reports a stall like any other event. No replica has state. |
| Is the source kept after the activation? | Until the destination serves, so that a rollback can return to it; or only until the activation is archived | The latter. The destination may have run, so that return needs consent anyway, and the source's drain would wait for it. It gives up unsaved writes if the destination dies in the few milliseconds before it serves, as its death a moment later does. |
| Must the intent be archived? | No, since a witness reports the destination; or before the freeze | Before. In a tail of A to B to C with C's host missing, B would look like the latest VM. |
| A writer that outpaces the link | Throttle its vCPUs; or stop the rounds when they no longer shrink | Stop. A freeze aborts open requests, so a duty cycle needs a new mechanism in each backend. The pause is then the remainder divided by the link's rate. Not measured: the stand-in writes at most 68 MiB/s. |
| Open streams | The grace period of 5 s; or cut at once | Cut after their first event. Nearly every busy sandbox has one, and new requests wait meanwhile. |
| Where does a cut stream continue? | The adapter counts bytes and replays from the start; the agent keeps closed cursors; or each event names its offset | The offset. Counting fails beyond the retained 1 MiB, and log offsets include headers that the client never sees. |

## Which VMs a drain migrates

Reduced scenarios, seed 0, as the time until the wave's last eviction and the number of evictions:

| Policy | `fleet-roll` | `fleet-roll-congested` |
|---|---|---|
| Evict all | 40 s, 264 | 3,727 s, 257 |
| Migrate after a request in the last 30 s | 26 s, 127 (on an earlier tree, where evicting all took 55 s) | 3,614 s, 129 |
| Also migrate a VM with unsaved requests | 37 s, 124 | 48 s, 3 |

The second row was the first design, and it gained nothing under congestion: the quiet half of the VMs still had everything to upload.

The congested store stays congested, since the moved VMs are evicted later. Missed requests were 1,177 against 1,349, and the downloads doubled to 1,097 GB. Returns to
a running VM took 26 to 30 s at p99 instead of 0.1 s, with the same maximum of about 50 s.

With migration `combined` passes too, and `hosts-return-empty` fails only its minimum number of evictions. The scenarios that test the wave of evictions keep evicting.

### The slow returns need a shortage of slots

The first guess was that a moved VM loads its pages from the congested store. It was wrong: with more slots and the same store, no return is slow.
The moved VMs take the free slots of the other 27 hosts, and the store cannot take the evictions that would free some. From 60 s after the drain, resumes are refused for lack of capacity.

| Reduced congested roll, seed 0 | Running VM, p99 (max) | Resume, p50 | Missed resumes | Wave |
|---|---|---|---|---|
| Eviction, 64 slots on each host | 0.10 s (50) | 0.15 s | 245 | 3,727 s |
| Migration, 64 slots | 26 s (54) | 16 s | 256 | 48 s |
| Migration, 96 slots | 0.10 s (0.15) | 0.15 s | 0 | 14 s |

The slow samples are probably periods that start late because their session's previous one waited for a slot, since a latency counts from the schedule. They were not traced individually.
A drain now [keeps slots free for resumes](drain-capacity.md).

### `fleet-roll-full` does not test migration

It did not hang in the 1,000 s of load that were run, which took 67 s and missed no request. It was not run to its end, so the earlier timeout on an overloaded machine is not fully explained.

But nearly all its migrations stall: 600 s of load had 2,070 request timeouts and 453 `MigrationStalled` reports, and three transfers completed. The reports of `Departing` end about 500 s after the drain.
The likely cause is the scaling. A read is limited to 1 MiB of unscaled pages, and a simulated page of 8 bytes is charged as 32 MiB. So a VM's 12 GiB are one read of
3,072 bytes, which exceeds the request timeout of 20 s. That limit [now scales](drain-capacity.md#migrations-that-stalled-at-scale). The slowest return to a running VM, 8.4 s, was not traced.

## Measurements

The last section has the comparison on processes. A QEMU guest under emulation that printed a line every 10 ms moved 7 MiB in four rounds. Its last round of 1.2 MiB took 41 to
46 ms, and loading its device state 28 to 31 ms. Through a `fleet roll` of three hosts with four such guests and six moves, all 20 streams of the Python SDK had each numbered line once. Nothing was measured between machines.

## Failures on the way

- A report's VM id may not exceed its epoch, which 40 of 300 `swarm` seeds broke. The destination's assignment now carries its own id as the epoch.
- A replica drops a `Restored` from a host whose store it has not confirmed, unless the VM is known to need no verification. That froze a source for the
  1 s until the repeat.
- The scenarios charged a round's metadata at the scale of their pages, so last rounds seemed to take 570 ms.

## Left to do

A roll does not prefer upgraded hosts, so a sandbox can move several times. Pages are sent uncompressed, and outside the I/O scheduler. A move restarts the idle timeout.

## Steps

| Step | Source | Destination |
|---|---|---|
| 1. The intent is committed and [archived](../docs/architecture.md#waits-for-the-archive) | Serves. Stops saving, and [pins or reads back](../docs/storage.md#pins) its saved snapshot. | Restores that snapshot, with the source as its [peer](../docs/storage.md#peers) |
| 2. Pre-copy | Serves, and is captured for each round | Pulls the pages written since the snapshot, and then those written during the previous round |
| 3. Last round | Holds new requests, lets open ones finish, and freezes | Pulls the remaining pages and the device state, and reports that it is restored |
| 4. The activation is committed, under a new epoch | Refuses the held requests with `stale_epoch` | Serves. It saves the received writes within their `max_unsaved_age`, and answers pending checkpoint calls. |
| 5. The activation is archived | Is destroyed | Loads the other pages, as after any resume |

The pre-copy ends after a round of at most 256 KiB, after one that is not a quarter smaller than its predecessor, or after eight. So a guest that writes
faster than the link still moves, and pauses for as long as its last round takes.

## A drain by migration and by eviction

| One sandbox under a request every 2 ms | Drain | Pause, median of a run (slowest) | Until it runs elsewhere | Bytes |
|---|---|---|---|---|
| Writes 1 MiB/s | Migration | 28 to 30 ms (98) | 0.2 s | 2.4 MiB from the source |
| | Eviction | 255 to 316 ms (444) | 1.6 to 1.7 s | 1.6 MiB uploaded |
| Writes 64 MiB/s | Migration | 13 to 17 ms (35) | 0.6 s | 120 to 123 MiB from the source |
| | Eviction | 398 to 442 ms (499) | 3.0 s | 102 MiB uploaded |

These are two runs of five to seven drains each, 2 s after a checkpoint, of a 256 MiB stand-in on `dev --hosts 2 --store-latency 30ms`, in the test profile. The
hosts shared one 32-core machine at a load of 41 to 70, with no limit on their link. No request failed.
