# Agents that started late in the upgrade from e5be025f caused a rollback offer

Found by a model that wrote none of the code (`store/late_agent_in_upgrade_offers_rollback`).

**Cause.** [The first fix](late-agent-in-upgrade-causes-rollback.md) marked the hosts in the switch to version 4 of the rules, and version 5 did not repeat that.

**Fix.** The timers derive it: an agent that supports less than the baseline rules cannot connect, so an upgrade has stopped it. That holds for every
later baseline too. Marking the hosts in the switch to version 5 was not possible, because 0cb8704b's logs have that entry and must replay to the same state.

**Cost.** As in the first fix, the sessions of a host that dies in such an upgrade wait for `host_lost_timeout` or `confirm-lost`.

**Test.** `lease_of_an_agent_that_cannot_connect_does_not_expire_under_any_rules`.
