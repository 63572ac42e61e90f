# A batch keeps deleting sessions after its key's revocation has been confirmed

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `region/batch_continues_after_revocation`, showed it.

**Harm.** 744 of 1,000 saved sessions existed after the revocation's 204, and the revoked key's open batch then deleted all of them within about 3 s. Its reply is 503.
The same deletes as single requests stop at once.

**Promise.** R41; deploy.md, Keys: "Its open requests and streams through a coordinator then fail too"; R41: "no replica accepts a key after its revocation"; api.md: each item
"has the checks ... of its single request". The batch was sent before the revocation, so the narrower sentence of the route's description holds.

**Trigger.** A revocation during a batch. The store takes 200 ms for a PUT. One cluster.

**Runs.** 3 of 3 fail. `--control` passed, 1 of 1. **Former release:** fails too, 1 of 1, with a 200.

**Cause.** `run_batch_item` (`crates/control/coordinator/src/api/admission.rs`) does not consult the key's fence. `require_permit` does so only after all items have run.

**Fix.** Each item confirms its key with a quorum read after it has its permit, as a single request does. A guest request checks the key's fence after its resume.

**Test.** `batch_starts_no_item_after_the_revocation_of_its_key`.
