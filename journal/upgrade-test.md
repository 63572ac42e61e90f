# Testing upgrades

## Problem

A replica rebuilds its state by applying old log entries with new code, and placement is part of that code.
A changed choice of host makes every later report of the session come from the wrong host, so it is ignored
and the session loses its snapshots without an error. No test opened a file that an earlier build had written.

## Decision

| Test | Input | Runs |
|---|---|---|
| `cargo test --workspace --test processes upgrade::` | An archive of 250 to 500 KB from each release, 0dd6cdd, 9804ebf, e5be025f and 0cb8704b: 3 stages, with up to 70 sessions | In CI, 23 to 28 s on a loaded machine |
| `crates/sandplane/tests/upgrade/run` | Live clusters of the release, built from the git history, with stand-in and QEMU guests that hold unsaved writes | On request. The builds take about 26 CPU minutes. |

The archive's test first starts the coordinators without hosts, so that nothing changes the replayed state.
It compares every transition in each session's history, and then the tables. A second cluster, with hosts,
compares every byte of each session. Refusals are not compared: they change nothing, and their texts may change.

## Options

| Question | Options | Choice |
|---|---|---|
| Who writes the files | Old encoders kept in the test, or the released binary | The binary. A copy of an encoder can share a mistake with the new decoder. |
| How to get a state image, which needs 100,000 entries | Patch the release's threshold, or commit that many commands | Commands, sent in batches of 900. Three logs of 3.7 MB fit into the archive. |
| QEMU guests | In the archive, or live | Live. The template alone takes 92 MiB. |
| Running VMs of the release | A new agent refuses to start beside them, or adopts them | Adoption. New coordinators commit an entry that the release cannot decode, so an operator who had not drained could neither continue nor go back, and the unsaved writes would be lost. |

## Evidence that the test can fail

Planted bugs need the simulator's observer, which a real process lacks. So each of these changes was made to the
source instead. Each failed both the test of the log and that of the image with its tail; the same build passed without them.

| Change | First difference |
|---|---|
| A session never returns to its last host | A host in a history |
| `<` instead of `<=` at the affinity limit | The same |
| 2 placements for a resume instead of 4 | The same |
| A failed restore keeps the epoch | The same |
| The snapshot of an exited VM is not final | The same |
| A refused idle eviction is ignored | The same |
| A rollback is not counted | `rollback_count` |

The logs have every command of the release, and every event but `Unassigned` for a VM that has not run or
not answered. They have no epoch alarm. The generator follows the latest release, whose archive adds
tombstones, verifications, a reported template and idle timeouts with a generation. That of 0cb8704b adds migrations (by a call, by a drain, and
aborted), forks, named snapshots, tags, tenants, keys, each setting, expiries and pins, and its recovery replays the archived log, which a further test reads.

## Wrong guesses

- The first archive had no refused eviction, although the generator wrote while the coordinators were paused.
  A trace of the replayed commands showed that. The generator now repeats the race until the history has the refusal.
- A host directory is not portable: a VM's process record names its machine and boot. The test rewrites those
  fields, or its result would depend on the machine that wrote the archive.
- A recovery lasts as long as the longest lease in its backup, so the backup is taken before the leases are
  extended to one day.
- The generator hung for 0cb8704b: after a joint restart the replicas commit nothing until the hosts answer, and their timeout was one day. Its damaged manifests were also repaired
  from other hosts' caches, so it now clears all of them.
- A downgrade was expected to fail on a format version. The log's format is unchanged, so the release starts and
  then exits with `cannot decode the command at index N`. Nothing is lost, and the new release starts again.

## Rolling upgrades under load

No release follows this one yet, so the next one is simulated: it announces a later rules version, and has the same messages and transitions.
That tests the procedure, the switch and the undo. The tests of the encoding cover unknown fields. On real processes only a test build accepts the
flag, because no release could open the data after that switch.

The first `rolling-upgrade` scenario had the reference fleet's 40,000 VMs and batches of 100 hosts. No request failed, but it did not end in 295 s. The
first guess was the store, which 32 MiB pages had saturated. With small sandboxes and pages, a host's drain still took up to 36 s while no upload took
over 2 s; that was not diagnosed. With half of the VMs and batches of 300 the upgrade takes 53 to 114 s in four seeds of the reduced size, without a missed request or resume.
