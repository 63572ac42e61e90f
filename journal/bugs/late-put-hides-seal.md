# A late PUT hides the seal from `fleet store open` (open)

Found by `swarm` (seed 1003484 at 8e728ed0), as a panic of the simulated operator. It needs a store that ignores `If-None-Match`.

**How it shows.** The leader is cut off from the store with a PUT of segment 72 in flight. A follower writes the seal as segment 72, and
`fleet store seal` returns. The leader's PUT arrives later and replaces it with a shorter segment without the seal. `fleet store open` then refuses
with "it lacks the seal", and nothing is saved meanwhile.

**Cause.** `continue_sealed_timeline` reads only the archive's end. No replica writes again, because each knows a sealed end.

By the code, nothing is lost: the seal's copy remains under `copies/`, and a recovery restores it. `fleet store open --abandon-timeline` should end the
move, but skips the check of the newest manifests. Neither was run for this seed.

**Proposed fix, untested.** Call `Archive::restore_hidden_commands` in `continue_sealed_timeline` before `find_end_within`, as a recovery does.
