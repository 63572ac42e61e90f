# One page store, and backends as peers

## Problem

QEMU's supervisor owned a stand-in guest that never served a request, because that type also held the pages,
the dirty set and the run state. Eight commands branched on an optional monitor. A third backend, or memory that
the guest writes without a call into the store, had no place to go.

## Seams

| Part | Holds |
|---|---|
| `page-store` | `PageStore`: pages, faults, the dirty set, captures. `RunState`: fencing, phases, the lease. |
| `VmBackend` | Loading, pausing and serving a guest. It sees neither a driver instance nor a snapshot id. |

A trait at the level of the commands (`run`, `capture`) would have saved five short methods of the simulator's
`GuestControl`. It would also have let each backend get the fencing wrong, so the process keeps that.

One lock used to cover the pages, the run state and the stand-in's device state. There are three now, taken in the
order guest, run state, pages. The stand-in's own lock still makes a check of the lease and a write one step. QEMU's
lease loop no longer takes the lock of the pages.

## Errors

`VmError::Failed` carries a `VmFailure`. A new reply would not decode in an agent of the previous release, which can
adopt these VMs after a downgrade. The old reply therefore stays, and its unused payload carries the typed cause.

## A second binary for VMs

The guess was that mapping a 78 MB executable makes each VM slow and large. The file is paged on demand and shared.
The costs were the command-line parser, which built the whole command tree three times, and the relocations.

Medians of 100 alternating starts, from the spawn to the first reply, at a load average of 100 to 140 on 32 cores:

| Build | CPU ms | Private kB | Mapped file kB | Relocations |
|---|---|---|---|---|
| Release e5be025f, in a separate run | 8.1 | 3,054 | 11,568 | 61,000 |
| Test profile, through the parser | 10.5 | 3,820 | 17,880 | 116,000 |
| Test profile, dispatch before the parser | 8.3 | 2,392 | 1,960 | 116,000 |

Failing at once, the last one takes 5.4 ms and 692 page faults, and `/bin/true` 0.8 ms and 50. A small binary could
save at most that difference: about half of it in a release build, with 1 MB of relocated data. That time overlaps
the manifest's download.

Against that, `cargo run --release -- demo` builds only one binary, and a VM could no longer start from
`/proc/self/exe`, which keeps agent and VM of one release while an upgrade replaces the file. There is one binary.
