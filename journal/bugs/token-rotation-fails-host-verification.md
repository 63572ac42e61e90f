# A rotation of the node token failed a healthy host's verification

Found by a model that wrote none of the code, testing the [token of host verifications](relayed-success-hides-local-refusal.md).

**How it showed.** Without a fault, for up to about 2 s after step 3 of the documented rotation, `POST /v1/hosts/{id}/verify` reported
`the host's object store cannot be identified: the host's stream is closed or full`. `fleet roll` repeats the request, so it only waits.

**Cause.** A host's streams keep the token that opened them, also after step 2. Step 3 revokes it, but a stream closes only at the host's
next message. Since e0069f3d, `challenge_host` sent the challenge on any registered stream of that agent, even a revoked or closed one,
and used the host's URL only if there was none.

**Fix.** The replica sends the challenge to the URL if the stream refuses it, or closes before the result. A host's own error and a timeout
are final, as before. A second lookup is harmless, because [only a confirmed miss counts](late-challenge-marks-host-unhealthy.md).

**Cost.** One more request in that case.

**Test.** `operator/token_rotation_fails_host_verification`.
