# A binding's token outlives its revoked key

**Found by:** A model that compared the documented caveats with the promises.

**Symptom:** The holder of a leaked key kept each active guest for as long as it kept that from an eviction.

**Cause:** A token named only the session and the epoch.

**Fix:** It [also names its key](../size-limits.md#binding-tokens-of-a-revoked-key), and hosts learn of revocations. Tokens from before rules version 6 still last until the next eviction.

**Test:** `revocation_ends_the_binding_tokens_of_its_key_and_no_other`.
