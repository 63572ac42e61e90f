# An agent restart evicts the only intact copy of a VM's pages

Found by a model that wrote none of the code, testing the repair of lost pages.

**How it showed.** A template's packs are lost in the store, the disk is below its reserve, and the agent restarts. The session dies
at its next eviction.

**Cause.** The pins of `rewrite-loses-only-cached-copy.md` are in memory, and a new agent trims the cache before it adopts a VM.

**Fix.** The cache opens with every file pinned. Once the agent has its assignments, each VM that requires a rewrite gets its own
pin, and the first one ends. A VM's pin passes to its paging without a gap, or ends when the VM is found complete, gone or retired.
Keeping the whole cache until every VM answers was rejected: one stopped VM would then fill the disk.

**Cost.** An agent that reaches no coordinator frees no cache space. Its VMs are frozen by then, or soon.

**Tests.** `only_intact_copy_of_a_template_stays_cached_across_an_agent_restart`, and the case `data/agent_restart_evicts_only_cached_copy`.
