# Fencing and the shape of the lifecycle

## Problem

A VM is the only copy of unsaved work, and it answers users. Storage systems that fence by epoch
(Neon, SlateDB) let a superseded owner keep running, because its writes become harmless. Here a
superseded VM that answers is itself the harm, and a host that is cut off never sees the new epoch.

## What the research decided

| Finding | Source | Decision |
|---|---|---|
| An epoch protects storage but stops no process | Neon RFC 25, Chubby | A lease, enforced inside the VM process, with a stated drift bound |
| A stop request without an epoch stopped a live replica | Kafka KIP-570 | Every command and report names the epoch |
| A restarted broker obeyed commands for its previous life | Kafka KIP-380 | Incarnations, registered by compare-and-swap so that a late duplicate replaces nothing |
| A completion was credited to a newer backup | Daytona | Attempts, and snapshots recorded only on top of their parent |
| A deposed leader revoked leases from a stale view | etcd 15247 | An expiry names its term and the lease's generation |
| A wiped node's "no such entry" closed a ledger as empty | BookKeeper | Absence is not evidence; only a verified exit is |
| An idle sweep paused a sandbox just after a connect | CubeSandbox, E2B | A resume is a committed activity mark, and the host checks again as it closes admission |
| Age-based collection raced a stalled writer | SlateDB RFC 26 | Reachability only, made monotonic |

The rows come from the project's research notes on those systems. No timings were compared for the
choices below; they were made on the number of orderings that each leaves to reason about.

## Choices

**Stored state enum, or state derived from facts.** A stored enum needs "the state before" for a
failed rollback, and that state changes while the rollback runs: the old VM can exit, or its host
can be lost or return. With the state derived from (saved snapshot, starting VM, activated VM and its
contact), those cases need no code. Derived state won.

**Concurrent uploads of one VM, or one at a time.** The design sketch lets a new capture overtake an
older upload. Then a snapshot's parent may be unrecorded, and collection must reason about chains.
With one upload at a time the parent is always the saved snapshot, the state machine can check
that, and unreachability becomes permanent, so even a stale collector is safe. The cost: an eviction
after a return waits for the earlier upload, most of whose pages it needs anyway.

**How a resume reaches the host.** The first sketch had the replica call the host and wait, both to
learn that the epoch was applied and to count the resume as activity. That gives the wrong answer in
a partition: a resume on a suspect host must return the existing binding, but only if the host had
applied it, and only the replica that made the call would know. So both facts are in the log. It
costs a third commit in a cold resume and one commit for a resume of an active session.

**Lease per VM, or per host.** Renewing each VM costs 16,000 operations a second at 40,000 VMs. One
shared deadline costs one store, but extending it after a lapse would start VMs that were given up
meanwhile. Waiting for all of them to freeze first would let one hung VM block the lease. Lease
periods solve both: a grant after a lapse starts a new period, which no VM has joined.

**One-way partitions.** A host that can send but not receive would be granted leases for ever while
its VMs are frozen and its sessions read `active`. Heartbeats therefore carry the time since the last
reply, and a host that has been without one for `suspect_timeout` gets no grant until it has one.

**Changing `lease_duration`.** A leader restarted with a shorter setting would expire its
predecessor's grants early. The duration is therefore part of each incarnation's replicated lease.

**The wrong bucket.** A host with a wrong bucket would store snapshots where no other host finds
them, and would report every snapshot as missing, which kills sessions for good. Hosts require a
marker object. Writing it at every start would defeat it when all nodes share the typo; writing it
once would leave a cluster whose store was really emptied unable to save anything. The first version
rewrote it if the endpoint and bucket equalled those recorded at initialization. That was wrong: a
store that starts on an unmounted volume has the same address. Coordinators now write it only while
the cluster has stored nothing, or with `--accept-empty-store`. `sandplane dev` sets that flag for
its own local store, whose directory it controls. That rule was not enough either: see
`store-identity.md`.

**Idle detection.** Replicas could poll activity, but the host already knows it. The host reports
an idle VM to whichever replica it talks to, and the report is the eviction command.
