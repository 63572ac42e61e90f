# Background checkpoints and pre-copy

## Problem

An eviction uploaded everything dirtied since the resume, after the VM had been idle for five
minutes, and a crash lost all of it. A drain froze a serving VM for its whole upload.

## Design

Both mechanisms start ordinary checkpoints from the VM state machine. The capture of a running VM is
never the latest state, so it cannot complete an eviction, and the safety argument is unchanged.

The byte budget needs to know whether a checkpoint would store pages a second time. A bitmap of the
captured pages says that only after the upload: a VM with one hot set would store it three times.
Two dirty counts, since the saved snapshot and since the restore, say it before. One checkpoint and a
full rewrite still cost twice the dirty bytes, which no policy can foresee.

No request wakes the VM's task for this. The task polls once per idle delay, and a request that
arrives after a poll cannot make a checkpoint due before the next.

A resume that waits for a drain is refused without a state change, so the host could not know of it.
The coordinator now follows that refusal with an evict command, which turns the drain's eviction
into a forced one. That needed no new command.

## Measurements

Simulated, seed 0, one run each. The files are `idle-wave` and `fleet-roll` at 1/40: 20 hosts, 5,000
sessions and 625 MB/s into the store.

| Idle wave of 158 | Timeout to `idle`, p99 | Cold resume, p99 |
|---|---|---|
| No checkpoints | 42.0 s | 310 ms |
| Checkpoints | 4.2 s | 210 ms |

| Roll of 3 hosts | All saved | Any resume, p99 | Cold resume, p99 |
|---|---|---|---|
| Neither | 24.7 s | 9.8 s | 511 ms |
| Checkpoints | 15.9 s | 1.3 s | 674 ms |
| Checkpoints and 2 rounds | 17.2 s | 1.2 s | 463 ms |

With under 180 resumes a run, each p99 is one or two samples. Pre-copy lengthens the roll by 8%. What
it buys is a shorter freeze, which `forced_eviction_pause_seconds` publishes; these runs do not
report it.

Those runs end with unsaved data, so their byte totals cannot be compared. In a run of 80 sessions
for 29 minutes that ends with a drain of every host, checkpoints raise the uploaded bytes from 26.9
to 28.3 GB (5%), and shorten the drain from 13.7 to 4.9 s. Compaction adds 25% in the long run, so a
VM that uses its whole budget of 1.25 reaches about 1.56 times its dirty bytes, above the target of 1.5.

## Planted bug

The first version of `r5_precopy_counts_as_final` froze the VM right after the capture, so it lost a
write only if one was in flight: no catch in 120 seeds. Letting the round complete the eviction of a
VM that still runs is caught in 10 of 200.
