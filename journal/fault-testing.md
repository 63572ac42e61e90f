# Fault testing on real processes

The simulator runs no sockets, files, signals or S3 client. `sandplane chaos` runs the same random
load and history checker against real processes. All runs here used a debug build (`opt-level = 1`)
on a shared 32-core machine whose load average was 75 to 100.

## Design

| Problem | Options | Choice |
|---|---|---|
| Partitions without root | Network namespaces need root, and VMs use abstract sockets, which are per namespace. | One TCP proxy for each ordered pair of nodes. |
| A host advertises one URL to all coordinators and clients | Cut all of them together, or identify each connection's source. | The proxy finds the socket in `/proc/net/tcp` and in the coordinators' descriptors, once per connection and only during a partition. |
| A proxy accepts connections for a dead node | Clients would see an unknown outcome where they really get a refusal, so the retry path for requests that were never sent would not run. | The proxy stops listening while its node is down. |
| A client that accepts a rollback hides a needless loss from the history | Check only after settling, or throughout. | Both. The runner lists the sessions every 100 ms, and compares each loss with the VMs that it killed and the time that faults covered. |
| Memory in a long run | One history model for the whole run, or new sessions in each round. | New sessions. It also gives a leak check in each round. The cost: no session is older than a round. |

The check for needless losses is conservative: any fault of a coordinator counts as a possible silence
of every host. It is sharpest with `--faults` limited to hosts, VMs and the store, which is how the bug
below was found.

Wrong guesses:

- The first version recorded its cleanup deletes in the history. The checker does not require a dead
  session to be compared, so the deletes would have excused an incomplete audit.
- With 16 clients and frequent faults, a run verified about 11 answers per second, because clients
  waited on faulty nodes and left popular sessions idle. With 32 clients and rarer faults in every
  second round it was about 23, and with no long pauses in half of the rounds about 30.
- The runner's resident memory was 120 to 334 MB after 3.5 minutes, and rising. It was freed memory
  in glibc's per-thread arenas: with 4 arenas, as in a host agent, it is 73 to 79 MB after 3 minutes.
  It was not measured over a longer run.

## Runs

| Seeds | Faults | Each | Rounds | Faults injected | Verified answers | Longest settling | Result |
|---|---|---|---|---|---|---|---|
| 11-14 | all | 4 min | 29 | 775 | 11,095 | 6.8 s | passed, with the audit check's gap above |
| 21-23 | all | 8 min | 43 | 907 | 33,614 | 7.2 s | passed |
| 24 | hosts, VMs | 5 s | 0 | 3 | 250 | | **`needless_loss`** |
| 25-27 | partitions; coordinators; store | 8 min | 73 | 773 | 42,968 | 2.1 s | passed |
| 24, 31-33, after the fix | all, and three subsets | 6 min | 46 | 901 | 40,551 | 6.2 s | passed |
| 41-44, after the fix | all, and one subset | 4 min | 30 | 611 | 33,965 | 6.9 s | passed |

Settling takes 6 to 7 s when it must wait for `host_lost_timeout` (6 s). The 30-second test also passed
as an unprivileged user on two cores that it shared with two busy loops.

## Bug: a stopped VM was lost at an agent restart

- **Found by** seed 24: a VM got SIGSTOP, and its agent restarted within a second. 3 s later the session
  was `unreachable` with `rollback_required`, on a host that was sending heartbeats. After
  `host_lost_timeout` it would have been dead or in need of a rollback, until the VM answered.
- **Cause.** A new agent reported a VM only after the VM had confirmed a freeze. Until then the session
  followed the previous incarnation's lease, which nobody renews.
- **Rejected.** Counting a stopped VM as a silent host in the check: without the restart, the same
  session stays active. Reporting `Present` without the freeze: the VM can run until its previous
  deadline, which is after the new lease's expiry if `lease_duration` was shortened.
- **Fix.** The agent reports `Located` as soon as it finds the process. The coordinator moves the
  session to the new lease if the previous one has expired or is not longer. The agent still freezes
  the VM before it runs it.
- **Why the simulator missed it.** It paused VMs only together with their agent, and any injected fault
  excuses a lease expiry. `swarm` now has the fault `StoppedVms`, which exercises the new path but, for
  the second reason, would not report this bug. The scripted `crates/testing/sim/tests/stopped_vm.rs` does:
  without the fix it fails with P4 `needless_expiry`.

## Does it catch a broken guard?

In a temporary build, a host restored a missing VM for any assignment instead of only for `Restore`,
which is a silent rollback.

| Run | Result |
|---|---|
| Seed 2, all faults | After 29 s: P5 `acknowledged_write_lost`, `write_sequence` 16 after 20 |
| Seed 1, all faults, 90 s | Not caught |
| Seed 1, `--faults erase_host` | After 11 s: P5 `acknowledged_write_lost`, `write_sequence` 0 after 2 |

A short run of all 26 kinds has few faults of each, so it does not replace a long one.

## MinIO

Against RELEASE.2025-01-20T14-49-07Z with a region other than the default, templates, evictions, resumes
on other hosts, `fleet verify`, collection, deletion, `demo` and `bench` passed with no change to the S3
client. `chaos` uses only the local store, because it needs its throttle.
