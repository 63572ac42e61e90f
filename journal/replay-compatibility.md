# Changing the state machine after a release

## Problem

Format version 2 is released. Its log holds commands, not results, and `postcard` is positional, so a
new field breaks decoding and a changed transition gives old sessions other hosts and epochs.

## Options

| Option | Verdict |
|---|---|
| A frozen copy of the old types and transitions | About 2,700 duplicated lines for each release. Not built. |
| Require a state image before the upgrade | A crashed replica has none. Not built. |
| Extend in place | Chosen, with the four means below. |

| Change | Means |
|---|---|
| `is_corrupt` and `is_full` gain values | A `bool` and the first two variants of an enum have the same encoding. |
| New commands and reports | Appended variants. `SetIdleTimeout` and `Version2Corrupt` stay for old logs, and nothing proposes them. |
| New session fields | One optional extension after each session. The state's first byte was the tag of an `Option`, so the value 2 selects the new encoding. A session that uses none of the fields pays one pointer and one byte. |
| A delete erases metadata | Changes an existing command, so it follows a committed `UpgradeRules`, which also erases earlier deletes. |

Accepting a repeated drain needed none of them: the state is unchanged whether the repeat is refused
or accepted. Neither did `drained`, which is derived and does not affect placement.

## Idle timeouts

A generation makes a late duplicate void. A client that loses the compare-and-set does not retry: the
other update took effect during its call, so its own is ordered just before that one. A retry could
apply one call twice. The field is optional, so that requests written for the previous API still work.

## A lost VM and `drained`

The first idea was to ignore every VM whose lease is lost, as placement does. That shows `drained` for
a moment when an agent returns after `host_lost_timeout` with its VMs alive, and a roll would then
reboot the machine. The current incarnation must also have searched for the VM and reported it absent.

## A wrong guess

The first plan had a new agent refuse to start beside the previous release's VMs. New coordinators
commit `UpgradeRules` at once, which the previous release cannot decode, so an operator who had not
drained could neither continue nor go back, and the unsaved writes were stranded. The agent adopts
those VMs instead.
