# A replica's memory, restart and catch-up

**Problem.** At 2,000,000 sessions, of which 400,000 are active, a replica held 2.6 to 3.0 GiB under load,
restarted in 9 to 12 s, and needed 89 s to catch up from an empty disk. The machines are those of
`docs/deploy.md#sizing`.

## Breakdown

Computed from the sizes of the types, not from a heap profile. The totals agree with the resident memory
after a load from disk: 1,770 to 1,900 MiB before, and 1,140 to 1,340 MiB after.

| Part | Before, MiB | After, MiB | Change |
|---|---|---|---|
| 1,600,000 idle records | 1,100: 720 bytes in five allocations and two trees | 550 | One encoded allocation; idle sessions are counted, not indexed |
| 400,000 active records | 280 | 150 | Encoded while they only serve |
| Their assignments, in two trees for each host | 230 | 250 | Names are 8 bytes longer |
| History of 1,000,000 events | up to 380 | 115 | One ring, linked by hash, instead of a queue for each session |
| The last snapshot's clone | up to 300 | 0 | A peer gets the live state |
| Log | 40 | 40 to 80 | Snapshots are rarer |
| 8,000 host streams | 0 | 340 | New; measured in `host-streams.md` |

The floor is the encoded state, 380 MiB, plus the streams.

## Measured

Peak resident memory of the three replicas. The builds also differ in other work on the control path.

| Build | Load | Peak, MiB |
|---|---|---|
| Before | `populate`, `commit`, `cycle` and a wave | 2,590 to 3,015 |
| Encoded idle records, the ring, no kept clone, mimalloc's defaults | `commit`, `cycle` and a wave | 1,620 to 1,750 |
| The same with host streams | Hosts register again, `commit`, two waves | 2,460 (a follower) |
| The same, purging 4 KiB instead of 2 MiB, after 100 ms, and reclaiming on free | The same run, the other follower | 2,320; 1,900 to 2,110 instead of 2,330 to 2,420 once the hosts had registered |
| Serving records encoded too | Two waves | 1,690 to 1,800 |
| Final | Two waves, `commit` and `cycle` | 1,720 to 1,990 |

Overload still takes it to 2.6 to 3.1 GiB, with 20,000 open connections.

**Wrong guess:** that never returning memory was the main cost. With `MIMALLOC_PURGE_DELAY=-1` the second
build had 1,590 to 1,620 MiB under `commit` instead of 1,560 to 1,590. The setting mattered only once
streams and a re-registration had churned the heap.

**One allocator.** The switch existed because huge pages add megabytes to each VM process. The driver now
turns them off in a VM's environment. The effect of mimalloc on host agents, which had glibc with four
arenas, was not measured by itself.

**The cost of encoded records** is about 1.2 µs for each lookup on these machines. `commit` ran at 53,000/s
before and after, in alternation.

## Snapshots and catch-up

A snapshot was due every 100,000 entries whatever its size, so under load a replica wrote one after the
other, and each purged the log. A peer that had received a snapshot found the entries after it gone, and
needed the next: it peaked at 3,886 MiB, and finished only when the load ended. Now the interval grows with
the state, a leader postpones it for a lagging peer, and a peer gets the present state.

| | Before | After |
|---|---|---|
| An empty replica during a wave | 89 s | 31 s, at 1,514 MiB |
| Restart until ready | 9.2, 10.0, 10.8, 12.4, 12.4 s | 7.5 to 11.9 s with one entry for each KiB; 5.7 to 10.2 s with one for each 2 KiB and idle records copied as they are |

The floor of a catch-up is about 5 s: 380 MiB over the link, and one decoding. Encoding, sending 1 MiB at
a time, decoding and encoding again for the disk still run in sequence; a stream would overlap the first two.

**A failed shortcut.** Loading idle records without checking their bytes would have saved a second. The
fuzz test of the state's decoder then panicked, so they are checked.
