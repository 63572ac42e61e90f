# The port proxy drops a response's trailers and transfer codings

**Found by:** A model that wrote none of the code, testing the E2B adapter and the guest agent. **Open.**

**Symptom:** A response keeps its `Trailer` header but loses the trailers, although the client sent `TE: trailers`. One
with `Transfer-Encoding: gzip, chunked` arrives compressed, with no header that says so.

**Cause, by reading:** Each hop removes `TE` and `Transfer-Encoding` as hop-by-hop headers, but decodes only `chunked`. A
server that gets no `TE: trailers` writes no trailers.

**Possible fix, not tried:** Forward `TE: trailers`, and answer any coding but `chunked` with 502.

**Test:** The case `e2b/port_proxy_alters_responses`.
