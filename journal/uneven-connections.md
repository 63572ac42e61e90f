# The bulk window on uneven connections

## Problem

On separate machines an empty host scrubbed at 41 of 400 MB/s, with a median window of 1.1, and was `drained` after up to 177 s. The [window](io-scheduler.md) compared each round with the best two consecutive rounds
that it had ever seen, and halved at a slowdown of 15%. Connections there had 67 to 194 MB/s. The simulator's connections all have one speed, so it never showed this.

One host cannot tell its neighbours' load from a slow connection by shrinking: among 800, its own reads hardly affect its speed. Any rule that forgives slowdowns therefore risks that all hosts forgive each other's.

## Options

The state machine ran in a model of hosts that always have reads of 3.2 MB to make, with a first byte of 26 ms, 85 MB/s for a connection and 400 MB/s for a host. *Uneven* multiplies each read's speed by a lognormal factor with sigma 0.3.
*Varying* does the same for all of a host's connections, for about 0.3 s at a time. The *fleet* is 100 hosts with even connections on a full store, and the *slow link* is 125 MB/s for 16 hosts.
The first two figures are MB/s, and the others the factor by which a further body is slower. The rejected rows give medians of that factor, and the first and last means.

| Rule | Uneven | Varying | Fleet | Slow link |
|---|---|---|---|---|
| Before | 55 | 59 | 1.14 | 7.6 |
| Wait 2 s, try two decreases, and raise the tolerated slowdown if they gain nothing | 309 | 303 | 3.2 | 28 |
| Wait 2 s before a decrease | 294 | 264 | 1.6 | 17 |
| Never fall below a size that has lately run at full speed | 295 | 262 | 2.0 | 7.2 |
| Tolerate more at small sizes: 1 + 4 / size | 247 | 189 | 1.6 | 17 |
| Wait 3 rounds | 132 | 89 | 1.16 | 7.2 |
| **The rules below** | **300** | **198** | 1.27 | 14 |

The first guess, in the second row, was the literal reading of "shrink only if that raises the speed". Each host's futile trial raised its tolerance, which made the others' trials futile.
Waiting for 2 s failed the engine's test that a resume beside a full store takes at most 1.3 times as long as alone, with 1.5. So leniency needs evidence that congestion cannot produce:

- **Concurrent bodies with different rates.** A full link gives all connections the same share. With this evidence, or before 16 pairs are known, the fastest quarter of a round decides, and a slowdown must last 12 rounds. Otherwise it must last 3.
- **A futile decrease** is undone, and raises the baseline by 5%. Without that step, a store that became 1.8 times slower for good kept the window at 4, and served 104 MB/s instead of 806.
- **Bounds.** All this applies only to windows of 1 to 12, and up to 2.5 times the best median of 12 reads. That median does not follow the baseline upward, or each host's new baseline would multiply the next one's.

The slow link got worse because a slowdown of over 16 times also resets that median: a best rate from buffered bodies would otherwise disable the rules for half an hour. The [limit from slow faults](slow-store-link.md) covers that link.

## Results

In the engine's test, 2,000 reads on connections whose speed doubles and halves every 100, 200 and 333 ms took 67, 43 and 58 s, at one step before the final constants. Before, a quarter of those reads took 79, 236 and 128 s.
A resume beside the loads of 3 to 24 hosts on a full store takes 1.18 to 1.24 times as long as alone, instead of 1.11 to 1.20.
