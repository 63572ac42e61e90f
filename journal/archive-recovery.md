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
- The first run after the merge with the rules switch hung in every simulation, at no CPU: a temporary lock guard in a struct literal
  lived until a later field took the same lock. `gdb` showed it at once.
- A second import of one backup chose the same timeline generation as the first, because the archive that showed the first was gone. With a
  lower nonce, hosts refused it for good. An import now also exceeds the markers in the bucket.
- On a store whose listings have two keys a page, each search for the archive's end took 16 s, and a recovery made five (seed 55 of the restore sweep).
  An opening and a base now check their predecessor's base instead, as other segments do.
- Found by reading: a rollback searched the store for every unverified session, although a replay has all confirmed saves. An unconfirmed upload that lacks
  a pack could then replace the intact archived snapshot. Only sessions whose saves the recovery may lack are searched now.

## A rollback that Raft's compaction hid

The comparison after a joint restart matches the id of the archive's last command with the log. During a store outage leases must still be
committed, so the log can pass the archive's end and be compacted. The id was then unknown, which counted as a match, and a base of the stale state
replaced the archived one. `loss_is_found_although_raft_has_compacted_the_log_past_the_end_of_the_archive` shows it with 100 agent restarts.
Only the last option was built.

| Option | Result |
|---|---|
| Commit nothing until the archive is read | No restarted agent could register during an outage |
| Count an unknown id as a loss | An ordinary long outage with a restart would recover, and ask for consent if a host is away |
| Compare terms | Rolled-back replicas use the same terms again |
| Suspend Raft's snapshots until the comparison | The log is in memory, and an outage has no limit |
| Commit the index of the last command before the restart | Chosen. It survives compaction and further restarts. It costs two commands, and only if the archive's end takes over 500 ms longer than the hosts' answers. |

The first version of that was wrong twice. It let the log archive its own commands above the committed index, which then looked lost: 0.6% of
`swarm` seeds began a needless recovery. Now no writer continues until a comparison has ended the deferral. And a base waited for the whole comparison, which a
sealed cluster never finishes, so a seal that needed a base was never archived (seed 59 of the restore sweep). A base now waits only for the hosts and the deferral.

## A damaged last segment

Running replicas know the archive's end, and never read it. After a joint restart they must, so a damaged last segment stopped all saves and VM starts until
someone repaired it. The comparison now uses the last intact segment, and a base follows the damaged ones. That waits for the hosts' answers: a base of a rolled-back log
would hide commands that a repair of the object can still bring back. What remains is a triple fault: the damage, all disks going back to within the damaged segments, and the
silence of every host that saw a later command. A recovery never skips a segment, and nothing skips one that has an unknown format version.

## Checks that changed with the mechanism

| Former check | Now |
|---|---|
| `r14_log_check_ignores_silent_hosts`: the start hints of silent hosts are not read | `r14_log_check_ignores_archive`, with the archive as the only evidence. It went unnoticed at first, because any other host's commit index also shows the loss. |
| `r14_rollback_skips_unrecorded_capture` | Gone. A snapshot is shown as saved only once its record is archived, so no confirmed capture is unrecorded. |
| `r14_resume_precedes_log_check` in three orderings | In the one where only a host knows the loss. In the others the archive's comparison or a create's own wait is a second guard. |
| `r14_discarded_capture_returns` after each kind of restart | After an import, since nothing else looks for captures. All orderings still assert the value. |
| A kept older VM's checkpoint without the record hint | `second_recovery_keeps_the_older_vm_on_which_a_rollback_continued`, with each VM saved or not |
| The restore sweep and its planted bugs | One sweep replays and one imports. A replay alone reached none of the importer's code. |
| `unbound_vm_can_run` during a recovery | Suspended for a session without consent while the former leases last, since a host that was given up may still run its latest VM |
| A damaged hint blocks no resume | `base_continues_an_archive_whose_last_segments_are_damaged` |

## The importer and the catalog

With forks enabled, 13 of the import sweep's first 60 seeds failed, of the 16 that have a family. The causes, with those of later seeds:

| Cause | Decision |
|---|---|
| A fork that the backup lacks has no object of its own | Lost, unless a host reports its VM. See below. |
| Such a fork's VM was adopted without a saved snapshot, so the VM's exit before its upload lost the fork | Fixed. The VM's page source is the inherited snapshot, and the adoption records it. An eagerly restored VM names none. |
| A name that the backup lacks | Lost |
| A build that the backup lacks is recovered under its template's name, not its suffixed key | The monitor compares the build's size and snapshot. |
| The backup has a create from a name that had not completed (seeds 240 and 649) | The import drops it like any incomplete create. |
| A client continues on an eagerly restored fork's VM, whose base no record has (seed 856) | Correct: the VM holds every page. The monitor had required that base in the archive. |

Reading the code showed one more: a rollback to an adopted VM compared the id of the parent's capture with the fork's own.

The store now has [a record of each name and fork](bugs/import-loses-names-and-idle-forks.md). The rest of this section describes those without one.

**Why the rest cannot be recovered.** A fork call and the naming of a snapshot write the parent's checkpoint and its lender mark, and nothing else outside the
log. Neither object has the child's id or the name, and the snapshot hint is written only by a session's own upload. So two histories that differ
only in those ids leave the same objects outside the archive, and no importer can tell them apart. One object for each child and name would, but it adds up to one PUT for each child to every
fork, and is a second copy of the log. For the same reason a name that was deleted or replaced after the backup returns as the backup has it.

The sweep accepts exactly that loss: a name, or an inherited snapshot, that the restored backup lacks. It fails if any object of one is deleted afterwards,
or if such a fork's VM is destroyed with contents other than the inherited ones.

An earlier run, of uncommitted code, once reported a fork's VM as destroyed with unsaved writes. Its seed was not recorded, and it has not been reproduced: not in 288 seeds with a family
and this check, nor in 150 at the commit that had turned forks off, where nearly every run ends at the first lost fork. Seeds 60 to 1,199 did not show it either.
Nor did seeds 0 to 216 and 2,000 to 2,135 under rules version 6, in 124 of which an import lacked a fork or recovered its snapshot.

## A discarded VM in an import

A rollback that continues on a recovered VM keeps that VM's id, so a VM that it discarded can have a higher one. The hints that showed this were
removed with the archive. An import then adopted the discarded VM, and saved it over the kept VM's checkpoints. Only the last option was built.

| Option | Result |
|---|---|
| Prefer the snapshot with the later incarnation | Wrong: an adopted VM is also saved under a new incarnation without any consent, and a newer VM must then replace it. |
| The archiver stores a hint before it announces the segment | Every rollback pays a PUT, and a bucket that lost its archive may have lost that object too. |
| The host stores a hint before each manifest, as in e5be025f | The proof and the data are still two objects. |
| Each manifest of the kept VM has the rollback | Chosen. The proof cannot be lost without the data. The search reads one more manifest for each VM that has outlived a recovery. |

If that manifest is unreadable, the session is dead and the other VM stays frozen until it is read. The upload waits until the rollback is archived, since a replay could
otherwise undo a rollback that a manifest names. Until the first such manifest, the kept VM has only unsaved writes. For those the answering replica stores a hint, and [the reply waits for it](bugs/rollback-confirmed-without-hint.md).

## A late segment after an import

Seeds 101, 763 and 861 of the import sweep failed in a bucket move, for lack of the seal. The first guess, a seal before the new archive's first segment, was wrong. A paused
writer of the lost cluster had stored segment 701 after the new archive had begun again at 0. That writer was fenced, but every reader took its segment for the end, so a later replay would have failed too.
An import now continues the archive at its counter floor, above every number that the lost cluster can use. Choosing the end by timeline was rejected: the new archive would later run into that segment.

## Outdated copies

Seeds 417 and 638 give all nodes a copy of the bucket from an earlier import, and import again. The copy has the marker that every host knows, and without an archive nothing shows that
it is outdated. The cluster's bucket is not changed. This remains a limit. Seed 2,035 of rules version 6 also imports while all replicas and the only host have an outdated copy.

## Switches

`--restore-without-archive` and `--former-replicas-stopped` are off by default: a wrong bucket also has no archive, and only
an operator can know that unfenced replicas are off.
