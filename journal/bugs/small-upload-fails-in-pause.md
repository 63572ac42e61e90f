# A small upload of the JavaScript SDK failed when it raced a pause

**Found by:** A model that wrote none of the code, testing the E2B adapter.

**Symptom:** 2 of 163 writes of one byte got 502 while another client paused the sandbox.

**Cause:** Only a body with a declared length was buffered for a second attempt, and that SDK declares none.

**Fix:** The adapter reads up to 64 KiB of an upload for up to 1 s, and buffers one that ends there.

**Test:** `small_upload_without_a_length_is_sent_again_after_a_refusal` and the case
`e2b/small_chunked_upload_fails_in_pause`.
