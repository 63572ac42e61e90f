# A roll broke every host and exited with 0

**Found by:** A model that wrote none of the code, testing the operator's tools and the earlier fixes of host health.

**Symptom:** The command restarted each agent with an endpoint that answered no PUT, or with a wrong `--advertise-url`.
All three hosts were rolled and undrained, and no session could be saved or reached.

**Cause:** The roll slept 6 s and took `healthy` for evidence. That is the value after each registration, and these
faults take up to 55 s to show.

**Fix:** The roll repeats `POST /v1/hosts/{id}/verify` until it succeeds or `--step-timeout` ends. The coordinator calls
the agent at its URL with its token and identity, and the agent reads the marker and writes the probe object. A copy of the
bucket would pass that, so the agent must also find a replica's challenge.

**Test:** `roll_stops_at_a_host_that_returns_with_the_url_of_another`, `roll_stops_at_a_host_whose_puts_fail`,
`host_with_a_copy_fails_the_verification_of_a_roll` and the case `operator/roll_passes_broken_hosts`.

**Cost:** A new operator route, so the roll needs coordinators of its own release. The sleep of 6 s is gone.

**Limit:** The probe object is short, so it passes a gateway that refuses only long PUTs.
