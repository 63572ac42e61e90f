# A left state file made a roll skip hosts and report success

Found by two models that wrote none of the code, testing `fleet roll` as an operator and under power loss.

## How it showed

After a stopped roll, `--only host-1` rolled two other hosts. After a finished roll and a power loss, the next roll printed
`rolled 2 hosts` and ran nothing.

## Cause

An existing file replaced the requested hosts without a word. Its removal was not synced, and a file whose hosts were all done
was continued like any other.

## Fix

The file records `--only`, and a roll with another value is refused. The removal is synced before the roll reports success.
A continued roll says so, and counts only the hosts that it rolled itself.

The first fix also started a new roll if a file had no remaining host. A model that wrote none of it, testing the fix, skipped the
last host as the manual says, and the whole fleet was rolled again. The sync alone is enough.

## Tests

`left_state_file_refuses_other_hosts_and_lets_the_last_be_skipped`, and the cases `operator/roll_ignores_only`,
`operator/skipped_last_host_repeats_roll` and `disk/finished_roll_skips_next_roll`. Only the last tests the sync.
