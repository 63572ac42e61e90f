# `sim` passed failed runs, and failed correct ones

- **Found by** a model that wrote none of the code, testing the project's checks. The tests are in `crates/sandplane/tests/sim.rs`,
and the cases are `tools/sim_*`.

| Symptom | Cause | Fix |
|---|---|---|
| Exit code 0 after `FAILED` with `head -1` | The print error came before the verdict, and a closed output exits with 0 | The verdict comes first, also in `load`. A sweep that is cut short fails. |
| The printed replay, and `--timeline`, passed a failed seed | `--timeline` skipped the detailed run | It runs, without events. The replay has `--detailed` and `--stop-after`. |
| A `lost_responses` path that matched nothing was reported as a fault | Nothing counted matches | The run fails with `fault_not_injected` |
| P4 violations for a host fault without `duration` | The settling check excused only a host without power | It excuses a host under an endless fault. A file with an endless fault under which sessions need not settle is refused. |

A list of valid paths was rejected for the third: it would miss a valid path without traffic during the fault.
