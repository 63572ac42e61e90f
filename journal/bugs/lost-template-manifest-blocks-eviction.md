# A lost template manifest blocks an eviction

**Found by** the model that fixed `unreadable-manifest-blocks-drain.md`. Another model then showed it on real processes.

**How it showed.** The manifest of a partly loaded VM's template was overwritten, and the agent restarted with an empty cache. 40
s after a drain the session was `evicting` and the host `draining`. Once the manifest was put back, the session had its write.

**Cause.** The host keeps a copy of the manifest of a VM's own snapshot, but not of its template's.

**Open.** No fix was tried. The VM is kept.

**Test.** The case `data/lost_template_manifest_blocks_eviction`, an expected failure.
