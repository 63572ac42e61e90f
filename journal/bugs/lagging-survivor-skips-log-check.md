# A replica that survived two lost disks skipped the search for lost commands

Found by a model that wrote none of the code, testing backup, restore and upgrade.

**How it showed.** One replica lagged for a second, in which a session was resumed, written and checkpointed. The other two lost their
disks and started empty, and the session's host was down. No alarm rose, a read returned the older snapshot, and so did one after a restore.

**Cause.** A starting replica took a finished check from any peer that had kept running, and that peer never checked again. But its check
preceded the loss, and its log was the one that lacked the commands.

**Fix.** A floor reply says whether its sender has caught up. A replica that finds a peer that has not, or skips one, announces a joint
recovery to all members before it uses its floor. Each then discards its check, so the survivor knows before the quorum returns.

The same mistake had two more forms:

- An empty replica whose log had no session took the cluster for new, although the survivor could lag behind the first create. A cluster
  is now new only if no member had a group id.
- A survivor that had been the leader committed a resume that it had appended while it was cut off. That VM got the id of the lost one, and
  its activation removed the evidence. A `Restored` report now waits for the check of the hints and the resuming sessions' objects.

**Rejected.** Counting a finished check only if a majority has it, by polling: the survivor would answer a resume before its next poll,
and a rolling restart that follows `/readyz` at once could begin a check.

**Cost.** Two floor messages changed, and a joint start takes one more round trip. Two replicas that restart together, and a start with
`--lost-peers`, now have the cost of a restart of all: creates and resumes wait for the hosts' heartbeats, and get 503 while the store fails. A host
with a restored VM cannot report until the store is checked. One replica at a time costs nothing.

**Wrong guess.** The first test powered both machines on at the instant of their power loss, and one seed ended in an assertion of `openraft`: an
entry that was to be applied was missing. The simulator lets such a machine retransmit the appends of its former process, which probably
reached the survivor after it had answered the floor queries. With the machines off for 5 s it does not occur.

**Tests.** `lagging_survivor_of_two_lost_disks_looks_for_lost_commands` and `resume_that_the_survivor_has_proposed_does_not_hide_the_lost_vm`; for the cost,
`replacement_of_one_replica_at_a_time_needs_no_store`. The case is `recovery/lagging_survivor_skips_log_check`. `--lost-peers` has no test of this.
