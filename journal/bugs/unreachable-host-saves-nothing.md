# A host that accepted no connection could not pass its challenge

Found by a model that wrote none of the code, testing the fix of `node-uses-copied-bucket.md`.

**How it showed.** A host spelled the store's endpoint differently from the replicas, and connections to its URL failed. After a restart
of the replicas none of its snapshots was recorded, so its drain never ended.

**Cause.** The challenge was sent to the host's URL. Nothing else that a save needs depends on that URL.

**Fix.** A replica sends the challenge on the host's stream, and uses the URL only if it has no open stream of that agent. It never uses
both: the slower lookup would miss the deleted challenge, and the host would report `store_unreachable`.
[A later fix](token-rotation-fails-host-verification.md) also uses the URL after the stream has refused the challenge or closed.

**Cost.** One more message in each direction of the stream.

**Tests.** `host_that_accepts_no_connection_passes_its_challenge`; the case `operator/unreachable_host_saves_nothing`.
