# An agent restart evicts the only intact copy of a VM's pages (open)

Found by a model that wrote none of the code, testing the repair of lost pages.

**How it shows.** A template's packs are lost in the store, the disk is below its reserve, and the agent restarts. The session dies
at its next eviction.

**Cause, from reading.** The pins of `rewrite-loses-only-cached-copy.md` are in memory, and a new agent trims the cache before it adopts a VM.

**Not tried yet.** Pin the whole cache at the start, until each adopted VM has its assignment.

**Test.** The case `data/agent_restart_evicts_only_cached_copy`.
