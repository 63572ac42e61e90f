# A rollback to an older VM was confirmed without its hint

Known from the import sweep of the simulator, and documented as a limit. **Acknowledged writes were lost, after a consent.**

**How it showed.** A client continued on a recovered VM while a VM with a higher id was away, and wrote to it. Before that VM's next save, another import preferred the higher id.

**Cause.** Only a hint in the store shows that rollback until then, and the reply waited for it for at most 1 s.

| Option | Verdict |
|---|---|
| Store the hint before the commit | If the commit fails, the hint discards a newer VM that a later rollback has accepted. Not built. |
| The host stores it before the VM runs | A rollback continues on the VM mostly when that host cannot write to the store. Not built. |
| **The resume gets 503 until the hint is stored** | A repeat joins the rollback and writes the hint again. The acceptance needed the store already. |

**What remains.** The VM runs from the commit on. A client that uses it although no resume with `allow_rollback` has succeeded is not protected.

**Test.** `rollback_to_an_older_vm_is_confirmed_only_with_its_hint`, with the planted bug `r14_rollback_precedes_hint`.
