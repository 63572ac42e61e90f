# One malformed Content-Range aborted hosts and coordinators

Found by a model that wrote none of the code, testing the store's client behind a faulty proxy.

**How it showed.** With `bytes 0-18446744073709551615/0`, one resume and one verification ended two hosts and the quorum.

**Cause.** `object_store` adds 1 to the range's last offset. Overflow checks are on for dependencies, and a panic aborts a node.

**Fix.** The HTTP layer fails a download whose header holds that number, before the library parses it.

**Tests.** `content_range_that_overflows_fails_the_request`, and the case `clients/content_range_aborts_nodes`.
