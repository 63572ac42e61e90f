# A lost manifest blocked the drain of a partly loaded VM

**Found by** a model that wrote none of the code, from the manual's own caveat, and then on real processes.

**How it showed.** The manifest of a VM's base was damaged, and its agent restarted with an empty cache. The VM could neither load
its missing pages nor be saved, and its host's drain never ended.

**Cause.** Only the first agent's memory and the cache knew which packs hold those pages.

**Fix.** After a lazy restore the host writes the manifest's bytes beside the VM's files, in the background. The next agent uses them
if they match the recorded hash. The eviction then rewrites the VM, and the session stays intact.

**Cost.** One unsynced file of the manifest's size for each lazy resume.

**Rejected.** A snapshot that refers to an unreadable manifest: it needs a new format, and leaves the session dead.

**Remains.** The eviction still waits, with the VM kept, if the copy is lost too, or if it is the template's manifest that is lost.

**Tests.** `new_engine_continues_from_an_intact_copy_of_a_lost_manifest`, and the case `data/unreadable_manifest_blocks_drain`. The
case expected a dead session until the repair. It now expects all data without a repair.
