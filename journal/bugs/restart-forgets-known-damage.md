# An agent restart forgot damage that the agent had found

Found by a model that wrote none of the code, reviewing the code.

**How it showed.** Only by reading. Damage that was not reported yet lived in the agent's memory, so the
next agent could save an incremental snapshot on top of it and destroy the only good copy.

**Fix.** Nothing is stored, since a host's disk can be old or empty. Every eviction reads back the
inherited packs whose pages the VM holds, and a new agent counts none as read, so it finds the damage again.

**Test.** `damage_that_a_restarted_agent_has_forgotten_is_rewritten`.
