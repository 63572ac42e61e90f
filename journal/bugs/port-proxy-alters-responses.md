# The port proxy dropped a response's trailers and transfer codings

**Found by:** A model that wrote none of the code, testing the E2B adapter and the guest agent.

**Symptom:** A response kept its `Trailer` header but lost the trailers, although the client sent `TE: trailers`. One
with `Transfer-Encoding: gzip, chunked` arrived compressed, with no header that said so.

**Cause:** Each hop removed `TE` and `Transfer-Encoding` as hop-by-hop headers, but decoded only `chunked`. hyper's server
writes no trailers without `TE: trailers`.

**Fix:** Each hop forwards `TE: trailers`. A response with another coding gives 502, and a request with one, which had the same
fault, gives 400. Forwarding the coding was rejected, because an HTTP/1.0 caller cannot be told of it.

**Test:** `acceptance_of_trailers_is_forwarded`, `transfer_coding_that_no_hop_decodes_is_refused` and the case
`e2b/port_proxy_alters_responses`.
