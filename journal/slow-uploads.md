# Returns while uploads are slow

## Problem

With uploads limited to 32 MB/s, for writes that compress to 27 MB/s, a roll's returns took 200 / 11,463 ms (p50 / p99). Hosts uploaded 2.7 times the compressed writes,
evictions kept their slots, and returns waited for one.

**Floor.** A return needs no upload. While the writes fit the link, the floor is the steady latency.

## Cause

We suspected compaction. In the simulator it copied nothing: **all extra pages were copies of working sets**, 21,010 for 14,748 new ones. A session may copy half of what it
saves, and one working set beyond that. A working set of 24 MiB that changes by a fifth, beside 9 MiB of writes, uses all of that.

## Design

Two of four PUTs that take over 1 s and four times the best of their size are a *backlog*, which lasts 30 s. Meanwhile an upload copies no working set, compacts to 1.9 times the live bytes
even in a cache shortage, and merges small packs from 128 instead of 32. The order of uploads, and the share for `max_unsaved_age`, are unchanged.

| Rejected by reading | Reason |
|---|---|
| Postponing all compaction | It breaks the bound of 1.9 for as long as the session stays idle, and saves nothing here. |
| The window's own signal | Its baseline rises to the congested duration within 100 PUTs, after which the copies would return. |
| An absolute limit on a PUT's duration | A store with slow connections would never get a working set together. |
