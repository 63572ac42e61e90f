# A guest server's early response became a 502

**Found by:** A model that wrote none of the code, testing guest ports.

**Symptom:** A 413 that a server sent without reading a large body often did not reach the client.

**Cause:** The server's close failed the agent's next write, and hyper then dropped the response that it had not read.
Dropping the rest of the request also reset the connection to the host.

**Fix:** The agent discards what it cannot write of a request body, reads the response, and reads the request to its
end. A reset that a write has consumed still fails a response that ends with the connection, because it can have cut it.

**Test:** `response_that_precedes_the_end_of_its_request_is_forwarded` and the case
`e2b/early_response_becomes_bad_gateway`.
