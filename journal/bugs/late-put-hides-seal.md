# A late PUT hides the seal from `fleet store open`

Found by `swarm` (seed 1003484 at 8e728ed0), as a panic of the simulated operator. It needs a store that ignores `If-None-Match`.

**How it shows.** The leader is cut off from the store with a PUT of segment 72 in flight. A follower writes the seal as segment 72, and
`fleet store seal` returns. The leader's PUT arrives later and replaces it with a shorter segment without the seal. `fleet store open` then refused
with "it lacks the seal", and nothing was saved meanwhile.

**Cause.** `continue_sealed_timeline` read only the archive's end. No replica writes again, because each knows a sealed end.

**Fix.** The seal's copy remains under `copies/`. `open` now appends such hidden commands first, as a recovery does.

**Test.** That seed passes, and reaches `archive_hidden_commands_restored`. No scripted test has this ordering.
