# On a slow store, PUTs were aborted and repeated without end

Found by a model that wrote none of the code, testing the clients and the store's client.

**How it showed.** On a store that reads a whole pack and stays silent until it has stored it, one session's checkpoints
kept another's eviction from ever ending. A wave on a congested store took 125 s against a bound of 97 s. After a
gateway had swallowed PUTs for 148 s, an eviction took another 163 s.

**Cause.** One stall timeout for all uploads of a node had to tell a slow PUT from a lost one, which no timeout can. Each
small success lowered it, each abort wasted a pack's transfer, and each answered probe doubled the wait for a lost PUT.

**Fix.** A stalled PUT stays open while the server answers probes, and is sent again beside it; the first success counts.
Repeats have the limits 20, 40, 20, 80 s and so on, so one outlasts a slow store even if the original is lost. Large
repeats are paced to one in 20 s for each node, and the pacing ends when a repeat overtakes its original.

**Cost.** On a silent, congested store the repeats take bandwidth: the wave needs 79 s, against 68 s on a store that
reports progress.

**Options that were rejected on paper.** Repeating every stalled PUT divides the bandwidth by the number of copies, and the
wave never meets its bound. One repeat at a time with a growing limit is late by that limit when a fault ends. A timeout
for each size class fixes only the first symptom.

**Tests.** `stalled_upload_stays_open_while_it_is_repeated`, `repeat_replaces_an_upload_whose_reply_is_lost` and
`repeat_outlasts_a_slow_server_that_has_lost_the_original`. They replace a test that allowed seven aborted attempts. The
pacing is shown by the case `clients/congested_store_restarts_puts`; see also `clients/small_puts_starve_large_upload`
and `clients/lost_put_replies_delay_eviction`.
