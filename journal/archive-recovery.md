# Recovery from the archived log

The search of the store could prove no session current, so every session needed consent, and each repeated
recovery needed another hint. A replay of the archive replaces it. The search stays as an importer.

## Getting the replayed state into Raft

Only the last option was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| Each replica replays before Raft starts | Replicas differ while a former cluster writes, no API can say what the recovery waits for, and rolled-back disks need a second path. |
| One replica installs a Raft snapshot at a higher term | Unsafe: the other two can elect a leader above that term without the snapshot. |
| The state is committed in chunks | Chosen. Raft indexes cannot jump, so the state has an offset that `consensus` adds to every index in its interface. |

## What the simulator found

- Replicas first chose a timeline each. On a slow store the leader and a follower replaced each other's opening without end
  (seed 30 of the `restore` sweep). The timeline is now committed before the PUT, and an opening needs no new installation.
- An ordering with a late tombstone failed once the importer stopped storing its counter floors. The search orders tombstones
  by them, so it stores them again.

## Switches

`--restore-without-archive` and `--former-replicas-stopped` are off by default: a wrong bucket also has no archive, and only
an operator can know that unfenced replicas are off.
