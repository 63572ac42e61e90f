# A cut download looked complete behind nginx when the adapter used TLS

**Found by:** A model that wrote none of the code, testing the E2B adapter and the guest agent.

**Symptom:** `files.read` returned the first 1 to 5 MB of 200 MiB, without an error, after a pause or a restart.

**Cause:** nginx asks with HTTP/1.0, whose responses end with the connection, and takes [the
reset](cut-download-looks-complete.md) of a TLS connection for a normal close.

**Fix:** Every server ends a cut HTTP/1.0 response over TLS with an invalid record. A server that is killed cannot, so
the agent also reports a file's size, which the adapter declares to HTTP/1.0 callers. For them a download ends at that
size, and fails if the file shrinks. A guest port's response without a known size is
[buffered or refused](cut-port-response-looks-complete-behind-tls.md).

**Test:** `cut_http_1_0_response_ends_with_an_invalid_tls_record`,
`download_declares_its_length_only_to_an_http_1_0_caller` and the case `e2b/cut_download_looks_complete_behind_tls`.

**Rejected:** A chunked response, which a real HTTP/1.0 client would take for data. Refusing HTTP/1.0, which breaks
nginx's default settings.
