# Leases under quorum loss, latency and CPU load

## Problem

Directed tests of 0dd6cdd found two ways to expire a healthy host. A client that accepts the offered
rollback then loses writes.

- With both followers down for longer than the lease, the leader kept its term and its timers ran. It
  committed the expiries when the quorum returned.
- A host cancelled each heartbeat after one interval, or 500 ms if that was longer. At the defaults, a
  delay of 2.6 s froze every VM.

`chaos --seed 1469829974` had also failed with `needless_loss` on a busy machine
([promise check](promise-check.md)).

## The leader's timers

These options were compared by reasoning, not by measurement.

| Option | Verdict |
|---|---|
| Confirm the quorum before each expiry | The first confirmation after the outage passes, and the silence is still counted. |
| Start the timers anew after an outage | It forgets a proposed expiry, which can commit after a grant, so two VMs run (`r21_forgets_proposed_expiry`). Frequent outages also keep a dead host from ever being lost. |
| Pause the timers when a confirmation fails | A paused or starved leader sees no failure. |
| **A clock that only confirmations advance** | Chosen. It is never faster than real time, so R10 holds as before. |

A gap between two confirmations counts at most one heartbeat interval. A gap above both that and 2 s counts
nothing, and is followed by one `suspect_timeout` of grace. Without the 2 s, a slow but working quorum would
start one grace period after another.

## Fixed timeouts

| Timeout | Now |
|---|---|
| Heartbeat, one interval | One is sent in every interval, and each stays open for the lease. At most 64 are open. |
| Report, the same; registration, 2 s | A retry leaves the three oldest calls open. If those were lost and the latency persists, the call waits until they time out, at most one lease. |
| Forwarding to the leader, 2 s | The lease, or until another leader is known |
| No grant after `suspect_timeout` without a reply | Kept, or a one-way partition would never expire. The first such reply postpones the expiry by `suspect_timeout`. |
| A quorum round, 350 ms | Twice that, since its heartbeat follows the one in flight |
| Election 350 ms, Raft message 1 s, operation 5 s | They grow with the round trip to the fastest peer. |

Doubling a timeout after each failure was rejected: after a 90 s partition, one lost message would cost over
a minute.

`openraft` refuses writes unless a quorum has acknowledged a message sent within the election timeout, and
its timeouts cannot change while it runs. A longer fixed timeout would slow every failover. So each replica
gives the library a clock of its own, and slows that. In simulation, round trips of 0.2 to 7 s keep one leader,
and failover takes under 1 s again afterwards. On processes, 0dd6cdd committed nothing in 90 s at 600 ms.

The periodic confirmations cost simulator time. `swarm` seeds 0 to 39 had a mean of 62,200 events on 0dd6cdd
and 73,300 afterwards, which includes other changes.

All five tests of `tests/processes/leases.rs` fail with the binary of 0dd6cdd.

## `chaos` under CPU load

Each run and its busy loops were confined to 4 cores of a 32-core machine. Other work also used those cores, at
load averages of about 20 to 165, so the load was not the same in every run. 0dd6cdd is a release build; the others
are test builds. Runs 1 to 9 are `chaos --seed 1469829974 --duration 4m` (5m in run 4), in this order. Runs 10 and 11
are `--seed 814 --faults kill_coordinator,kill_store,kill_vm --duration 3m`.

| Run | Code | Busy loops | Nice | Rounds passed | Faults | Verified answers | Result |
|---|---|---|---|---|---|---|---|
| 1 | 0dd6cdd | 48 | 0 | 7 | 143 | 4,374 | passed |
| 2 | 0dd6cdd | 16 | 10 | 3 | 76 | 621 | **`needless_loss`** |
| 3 | New timers and open calls | 16 | 10 | 5 | 117 | 1,347 | **`needless_loss`** |
| 4 | All of the above, and the runner's fix | 16 | 10 | 0 | | | **`vm_leaked`** |
| 5 | Also the fix of the process scan | 16 | 10 | 6 | 116 | 983 | passed |
| 6 | 0dd6cdd | 16 | 10 | 5 | 115 | 1,017 | **`needless_loss`** |
| 7 | As run 5 | 16 | 10 | 5 | 103 | 788 | passed |
| 8 | 0dd6cdd | 16 | 10 | 2 | 65 | 234 | **`needless_loss`** |
| 9 | As run 5 | 16 | 10 | 6 | 109 | 806 | passed |
| 10 | 0dd6cdd | 16 | 14 | 1 | 32 | 14 | **`needless_loss`** |
| 11 | As run 5 | 16 | 14 | 2 | 77 | 92 | **`not_settled`** |

- **Run 1.** Load at equal priority was not enough. The original failure also had competitors of higher priority.
- **Run 2** repeats the original. The hosts logged `no reply within 500ms` again and again, and a host that
  no fault had touched expired. No fault had touched the host of run 6 either.
- **Run 3** was an error of the runner. It recorded 1.15 s of silence for a killed agent, whose successor
  first listened 3.1 s after the kill, with a lease of 3 s. The expiry was required. The runner now records when a
  fault really ends. Run 8 may be the same error, since its host had been restarted.
- **Run 4.** The agent looked for a VM by reading `/proc/PID/cmdline` of every process. An unrelated process
  exited during that read, so the agent's thread had to free its memory (`proc_pid_cmdline_read`, `__mmput`,
  `exit_mmap`). That took over 6 s of CPU time, and over 4 minutes under this load. The scan now skips
  processes whose working directory is not `/`.
- **Run 11** was [slow, and no hang](#the-former-load-again). At nice 14 a thread has 4% of the weight of a busy loop. No lease expired in that round.
  The last check of a session ended with the runner's client timeout of 1.5 s, so its state is unknown.
  A repeat with a probe measured that load: `/healthz`, which does no work, took up to 1.5 s, and a linearizable read
  1.1 s at the median and 2.6 s at p90 (54 samples). 1,574 of 1,825 requests had no known outcome. That fits
  starvation, but does not prove it for run 11. The repeat passed, which does not cancel the failure.

`node_exited` did not occur again. By reading, a round that failed between the runner's SIGKILL and its wait for
that process reported the exit instead of the real failure. The runner now remembers such a signal. No test covers this.

`chaos` used to excuse any expiry during faults of the coordinators, so it could not find the first problem.
Now only a fault of that host counts, and not while two coordinators are down.

`.ci/cpu-load` runs 22 fault tests on 2 cores beside 8 busy loops of equal priority, in 105 s. By run 1, that load
alone would not have shown these faults; the tests of `leases.rs` do.

## The former load again

The command of run 11 was repeated on release builds, with 16 busy loops on 4 cores. Up to five clusters shared those loops, and
other work shared the cores, at load averages of 66 to 168. An observer at normal priority listed the sessions.

| Code | Nice | Runs | Passed | Failures |
|---|---|---|---|---|
| 9804ebf | 14 | 4 | 4 | |
| With the [runner's longer timeouts](bugs/chaos-false-alarms-and-hangup.md) | 14 | 9 | 8 | `nothing_verified` |
| 9804ebf | 16 | 4 | 1 | `node_not_ready`, `vm_leaked`, `nothing_verified` |
| With the longer timeouts | 16 | 5 | 0 | 3 `node_not_ready`, `not_settled`, `nothing_verified` |

No history had a violation, no node exited, and no run had `needless_loss`. At nice 14 a round settled in up to 23 s, of about 33.

- **`not_settled` recurred only at nice 16.** The observer saw every session `idle` or `dead` 24 s after the last fault, but each
  of its reads took 1.1 to 4.7 s. The runner first probes eight nodes one after another, and had no answer about a session by the bound.
- In one `node_not_ready`, the host still stored snapshots, but its grants came so late that its lease of 3 s kept expiring.
- **The cluster settles when the load ends.** Three clusters at nice 16 had not been found settled 10 to 19 s after their last fault.
  The loops were then killed, and all three passed that check within 0.4 s.

Run 11's logs are gone, so its cause is an inference from these runs.

One failure in nine is too many for `.ci/cpu-load`, so the load is in two cases. `load/starved_cluster_stays_safe` fails for
`needless_loss` and for each rule without a deadline of the runner. `load/starved_cluster_misses_time_bounds` requires every check, and is an expected failure. `needless_loss`
was excused there at first, because a host that gets no core for 3 s must lose its lease. A review found that the case then missed the failure
for which the load exists, and no run had needed the excuse. At a load average above 120 one run failed before its first round, so a node that is not
ready by the start's deadline counts like `node_not_ready`. That run's message was not kept; its 166 s fit the deadline of 120 s.
Each passed once with the load and once without it.
