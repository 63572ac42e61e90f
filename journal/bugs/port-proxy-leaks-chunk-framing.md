# The port proxy served chunk framing as a body

**Found by:** A model that wrote none of the code, testing both SDKs on real guests.

**Symptom:** With `Transfer-Encoding: chunked, identity`, `chunked,` or `chunked, chunked`, the client got 200 and the undecoded chunks.

**Cause:** The check of [port-proxy-alters-responses.md](port-proxy-alters-responses.md) accepted any sequence of the two codings. hyper decodes one
`chunked`, and only as the last token.

**Fix:** Such a response gives 502.

**Test:** `transfer_coding_that_no_hop_decodes_is_refused`, and the case `e2b/port_proxy_leaks_chunk_framing`.
