# A guest port's response looked complete behind nginx after a kill of the adapter

**Found by:** A model that wrote none of the code, testing [the fix for downloads](cut-download-looks-complete-behind-tls.md).

**Symptom:** With nginx's default of HTTP/1.0 and TLS towards the adapter, the client got a complete 200 with part of the body.

**Cause:** Such a response ends with its connection, and nginx takes the reset of a TLS connection for that end. A killed adapter
cannot send the invalid record that a living one does.

**Fix:** For HTTP/1.0 over TLS, the adapter buffers a port's response of unknown size, and sends it with a length. Beyond 1 MiB or
50 s it answers 502, with a message that names `proxy_http_version 1.1`.

**Cost:** Such a caller gets no streamed or large response of unknown size from a port. WebSockets needed that setting already.

**Rejected, by reasoning:** Chunks, which nginx decodes but a real HTTP/1.0 client takes for data. A very large declared length, with
which every complete response fails at its end. A second process that holds each socket and writes the invalid record, since it can
be killed together with the adapter.

**Test:** `port_response_for_http_1_0_over_tls_has_a_length_or_is_refused` and the case
`e2b/cut_port_response_looks_complete_behind_tls`, which now also accepts the refusal.
