# The audit of migrations, tenants and cells

A model that wrote none of the product listed the promises of the manual, recorded clients on real processes under faults, and checked the records. The
[promises, rules and commands](../tests/cases/history/README.md#families-of-forks-under-recoveries) are beside the scripts. Every run was on one machine with a load of 100 to 260
on 32 cores, and a lease of 15 s. No run found a wrong answer, or a lost write that a reported rollback after a fault of the VM's own host did not explain.

## Findings

| Finding | State |
|---|---|
| [A command that started during a migration failed](bugs/migration-fails-starting-command.md), without any fault | Fixed |
| [Consecutive `migrate` calls keep a session unsaved](bugs/consecutive-migrations-prevent-checkpoints.md) beyond `max_unsaved_age` | Fixed later. A separate probe found it; the random load leaves time for checkpoints. |
| A recovery without a witness raises `rollback_count` to about 1.8 × 10^15 before any rollback | Intended, and now in the manual |

## The final check

This is a release build of bbe16dc8. The runs overlapped, and each ran once.

| Check | Seed | Faults | Verified | Result |
|---|---|---|---|---|
| `run_families.py 720 --cells 2`: `sources destinations peers overlaps` | 11 | 47 | 4,360 full reads, 435 of them from a peer; 9,702 writes; 2,070 migrations; 396 forks; 222 snapshots; 83 rollbacks, 52 automatic | Pass |
| The same: `control_plane cells witnesses` | 12 | 44 | 3,248 full reads; 6,647 writes; 2,781 migrations; 156 rollbacks, 11 automatic | **One `other_cell_unavailable`**; see below |
| `run_guests.py 150 --clients 20 --migrations 0` | 13 | 2 rolls, 2 killed agents | 34,518 lines, each once; 2,077 requests | Pass, with no cut stream. 12 requests failed: uploads over 64 KiB, and those at an agent's death. |
| `run_guests.py 480 --clients 6 --migrations 2`: `sources destinations control_plane` | 14 | 31 | 71,720 lines; 4,468 requests; 597 migrations; 26 rollbacks | Pass |
| `run_load.py 150 --profile migrations` | 602 | 30 | 2,901 reads of concurrent clients | Pass |
| `sandplane chaos --duration 15m` | 20270110 | 527 | 17,087 answers, beside 514 unverified ones; at most 6.7 s of settling | Pass |
| `falsify_records.py` on seeds 11 and 14 | | | 28 and 12 falsifications | All detected |

The first four had `--max-gap 6`. With a bound of 4 s, the oldest write that was certainly unsaved had 4.0 s during migrations, and 2.5 s otherwise.

**The one violation.** As a partition of cell 2 healed, one read in cell 1 got 503 after 5 s, and its replicas logged round trips of up to 1.2 s. One Python process
relays the links of both cells, and then delivers everything that it has held, so that is the probable cause. It is not proven. An earlier run showed the same at the same moment of that fault.

## Earlier runs

These used d3c6a4d8 or test builds of later commits.

| Check | Seeds | Faults | Verified | Result |
|---|---|---|---|---|
| Families, one cell: the same profiles, `replay`, `restarts`, `pins` | 1 to 5, 9 | About 125 | 11,817 full reads | Pass, after the corrections below |
| Families, two cells | 6 to 8 | 73 | 6,919 full reads | The same 503, and the late listing below |
| Guests under faults | 1, 2, 4, 5 | 118 | 204,132 lines; 1,937 migrations | The failed commands above |
| 20 guests | 3 | 5 rolls, 4 killed agents | 47,885 lines, each once | Pass |

## What excuses a loss

| Option | Result |
|---|---|
| A crash of the host that the client saw last, or of any host if migrations run | The former rule. It cannot tell a lost migration from a lost host. |
| The session's history | It does not survive the loss of the replicas |
| The VM processes on the killed host | They include the destination of an unfinished migration, whose death must lose nothing |
| The sessions that the API shows on that host once its agent is stopped | Chosen. It trusts the coordinators' binding, which the rules of P3 check. |

The checkers and faults were wrong five times, and were corrected:

- The listing followed the search for the host's VMs, which once took as long as the lease. Two sessions that their clients had seen on that host were already rolled back, and counted as needless losses.
- With `--damage-packs`, a tenant damaged the packs of the default tenant's session of the same name.
- Input to `cat` that a reported rollback had lost counted as skipped.
- The step of `rollback_count` in a recovery counted as a rollback.
- A recovery without the destination of an unfinished migration needs a consent, as documented, which counted as a needless error. Both guests kept every write.

## Not checked

- P2 directly, because no client sees an upload or a destroy.
- Power loss, clock faults, default timeouts, full-size sandboxes, KVM and separate machines. An erased store is outside the fault model.
- Linux guests with forks, tenants or two cells; the JavaScript SDK; WebSockets and guest ports in a migration.
- Batch requests, the admission of batch sessions, and priority classes during faults: capacity pressure occurs once, before them.
- More than two cells, an import in a region, and a partition between a router and a cell whose replicas are healthy.
- The rules that a timeout or a single fault reports, such as `not_settled` and `old_bucket_accepted`, have no falsified record.
