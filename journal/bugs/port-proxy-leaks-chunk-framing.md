# The port proxy served chunk framing as a body

**Found by:** A model that wrote none of the code, testing both SDKs on real guests.

**Symptom:** With `Transfer-Encoding: chunked, identity`, `chunked,` or `chunked, chunked`, the client got 200 and the undecoded chunks.

**Cause:** The check of [port-proxy-alters-responses.md](port-proxy-alters-responses.md) accepted any sequence of the two codings. hyper decodes one
`chunked`, and only as the last token.

**Fix:** A response whose `chunked` is not the last token gives 502.

**Failed attempt:** The first fix also refused `chunked, chunked`. Another model that wrote none of the code showed that this broke a server
which repeats the header line and encodes once: hyper joins the lines, so the next hop cannot tell the two apart. That form works in 9804ebf,
and RFC 9112 forbids encoding twice, so it is accepted again (`e2b/repeated_chunked_header_gives_bad_gateway`). That left a body that really is
encoded twice undecoded, and the row was taken out of the case, which a third model reported as a weakened test. The guest agent sees the
server's own lines, so it now refuses a repeat within one line, and the row is back (`response_that_names_chunked_twice_in_one_line_is_refused`).

**Test:** `transfer_coding_that_no_hop_decodes_is_refused`, and the case `e2b/port_proxy_leaks_chunk_framing`.
