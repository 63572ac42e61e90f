# A left state file made a roll skip hosts and report success

Found by two models that wrote none of the code, testing `fleet roll` as an operator and under power loss.

## How it showed

After a stopped roll, `--only host-1` rolled two other hosts. After a finished roll and a power loss, the next roll printed
`rolled 2 hosts` and ran nothing.

## Cause

An existing file replaced the requested hosts without a word. Its removal was not synced, and a file whose hosts were all done
was continued like any other.

## Fix

The file records `--only`, and a roll with another value is refused. A file without a remaining host starts a new roll, and the
removal is synced. A continued roll says so, with the number of hosts that are left.

## Tests

`left_state_file_replaces_neither_the_hosts_nor_a_whole_roll`, and the cases `operator/roll_ignores_only` and
`disk/finished_roll_skips_next_roll`.
