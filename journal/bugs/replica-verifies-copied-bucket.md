# A replica verified snapshots in a copy of the bucket

**Found by** a model that wrote none of the code, reading the verification of snapshots. The loss was found during the fix.

**How it showed.** One replica had the endpoint of a copy, which has the marker too.

| The replica | The snapshot | Result |
|---|---|---|
| Leads, while the store fails | Is intact, and newer than the copy | `dead` with `snapshot_corrupt`, also 45 s after the outage. A resume revived it with its data. |
| Leads or follows | Is damaged, and intact in the copy | `verify` gave `intact`. A rollback replaced the VM that held the pages, and their read never returned. |

In the simulator such a leader also cleared a template's damage report. The code shows no loss through collection: it skips a
corrupt snapshot, and that replica deletes only in the copy.

**Cause.** A verdict of `corrupt` required only the marker, and one of `intact` nothing. The leader read its own store again
for a dead session, so that never revived by itself.

**Fix.** A replica reads for a verdict only if its address is recorded or a majority find its challenge, as for a tombstone.
Otherwise a follower gives no result, and the leader records the first result of a peer, also in its rechecks.

| Rejected | Reason |
|---|---|
| Such a leader records nothing, or only `intact` | A damaged snapshot would stay `suspect`, which allows a rollback |
| Require a recorded address, without a challenge | A binding records only a majority, and the last replica later |

**Cost.** None for a replica whose address is recorded. Any other writes a challenge for each read. While it leads and fails
that challenge, `damage` names no object, no template's report is confirmed or cleared, and a snapshot gets no verdict if
its manifest was unreadable in a restore, its reads keep failing, or a peer needs more than 512 s for it.

**Tests.** `leader_with_a_copy_kills_no_session_while_its_peers_cannot_read`,
`replica_with_an_intact_copy_hides_neither_damage_nor_its_repair`, `leader_with_an_intact_copy_clears_no_report_of_template_damage`;
the case `operator/replica_verifies_copied_bucket`, also with `--damaged` and `--follower`.
