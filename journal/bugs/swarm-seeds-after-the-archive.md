# Failing `swarm` seeds after the archived log and forks (diagnosed)

Two sweeps of new seeds, on release builds: 4 of 4,330 seeds failed at 4c23ed1c (from 1010000), and 8 of 6,000 at 90c3368c (from 2000000). An unfinished
further batch found one more. A seed replays only on its commit. Three were bugs of the system, and the others of a checker or of the simulated operator.

| Seeds | Check | Cause |
|---|---|---|
| 2004399 | `saved_snapshot_not_restorable` | [A loss](replay-continues-in-copied-bucket.md) |
| 2003315 | `unsaved_age_too_low` | [A wrong answer](unarchived-save-stops-measurements.md) |
| 2002823 | `idle_without_snapshot` | [A wrong answer](create-reports-idle-without-snapshot.md) |
| 1010898 | `max_unsaved_age_exceeded` | [The checker](checker-counts-age-before-first-write.md) |
| 2000359, 2000379, 2003529, 2005419, 2000459, 2006259, 1010389 | Several | [The checker, the fault generator and the operator](swarm-operator-errors-in-recoveries.md) |

## Open

Seed 3001389 at d238b522, one of 800, fails `not_recovered`. Nothing is lost: the recovery pauses three times for about 15 s on one store request, and misses its bound by under 1 s.
The unverified guess is that these requests are not hedged.
