# A repeated or concurrent roll ran its command on a host that was back in service

Found by a model that wrote none of the code, testing `fleet roll` as an operator.

## How it showed

A roll was interrupted and repeated, or started twice. One command ended and its roll undrained the host. The other command
then rebooted the host, and a session lost an acknowledged write.

## Cause

The state file had no lock, and a command outlives its roll. With two state files, the second roll worked under the first one's
drain, which the first could end at any time.

## Fix

- A lock beside the state file, and one for each command, which inherits it as a descriptor and as its empty standard input. `ssh` and `sudo` keep only
  the latter, and `ssh -n` in a shell only the former.
- A roll always drains the host itself, which raises the generation and so voids any other roll's undrain.
- That drain carries a request id. The API accepts the repeat of a drain, so two rolls that read the same generation
  would otherwise both own it.
- A continued roll checks that the host is empty before it runs the command again.

Forwarding signals to the command was rejected: killing an `ssh` does not stop the remote command, but would release the lock.
That work remains out of reach, and the manual says so.

At first the commands inherited the roll's own lock. A model that wrote none of it, testing the fix, showed that an agent started by a
finished command then kept an interrupted roll from continuing. A command's lock is now released when it ends. A second model showed
that concurrent commands inherited each other's locks (`operator/batch_daemon_keeps_command_lock`), so only the child clears `FD_CLOEXEC`.

Cost: a new command in the log, `ClaimDrain`, and two lock files that stay. A roll raises the generation of a host that was already drained.

## Tests

`host_stays_drained_while_the_command_of_any_roll_runs`, `claimed_drain_belongs_to_one_request`,
`daemon_of_a_finished_command_does_not_block_the_interrupted_roll`, and the cases `operator/restarted_agent_keeps_roll_lock` and
`operator/concurrent_rolls_reboot_serving_host`.
