# A coordinator's idle connections to hosts used up its open files

Found by a model that wrote none of the code, testing clients.

**How it showed.** With a limit of 1,024 open files, bursts of 120 writes to one host after another left 120 more
descriptors each. From the eighth host on, writes got 503 or a closed connection.

**Cause.** hyper's pool has no limit for all destinations together.

**Fix.** A quarter of the open-file limit may be pooled. A connection that is opened beyond that is closed after its
request. It is marked when it opens, because hyper can pool a connection before its caller sees the response.

**Cost.** While idle connections hold every slot, for at most 50 s, each request to another host opens a connection.

**Tests.** `connections_beyond_the_pool_limit_are_closed_after_their_request`, and the case
`clients/idle_host_connections_exhaust_files`.
