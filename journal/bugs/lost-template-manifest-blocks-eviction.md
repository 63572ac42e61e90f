# A lost template manifest blocks an eviction

**Found by** the model that fixed `unreadable-manifest-blocks-drain.md`. Another model then showed it on real processes.

**How it showed.** The manifest of a partly loaded VM's template was overwritten, and the agent restarted with an empty cache. 40
s after a drain the session was `evicting` and the host `draining`. Once the manifest was put back, the session had its write.

**Cause.** The host keeps a copy of the manifest of a VM's own snapshot, but not of its template's.

**Fix.** The copy holds both manifests, one after the other. Each is checked against its recorded hash. The eviction then finds the
stored one damaged, and rewrites the session without it.

**Cost.** Each lazy restore from a template writes that manifest to the VM's directory, unsynced. The agent keeps its bytes in memory.

**Remains.** If that copy is lost too, the VM is kept and its eviction waits for the manifest.

**Tests.** `new_engine_continues_from_its_copy_of_a_lost_template_manifest`, and the case `data/lost_template_manifest_blocks_eviction`.
