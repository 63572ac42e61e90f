# Host cache: deleted sessions and free space

## Deleted sessions

After a delete, a collection and a restart, a guest's bytes were found verbatim in the caches of both
hosts that had run it. Files left only by LRU eviction, so there was no time limit.

| Option | Verdict |
|---|---|
| Remove the files when the VM is destroyed | Misses idle sessions, and every earlier host |
| The coordinator records the hosts that cached each session, and assigns removals | Replicated state that grows with each move, and is wrong for a host that returns with an old disk |
| Expire files by age | A short limit defeats the cache, and a long one is no erasure |
| **The host asks which of its cached sessions are deleted** | Chosen. No stored state; a missed delete needs no recovery. |

Only the last was built. A host asks every 10 to 20 s, so 800 hosts send 53 requests a second, which any
replica answers from local state. A host without cached sessions sends none.

File names hashed the owner, so they now contain the session id. Older files cannot be attributed without
the id, and are removed at the start. The cluster id stays hashed, because two ids of 128 bytes do not
fit in a name.

A write is indexed before it starts. A removal therefore cancels the pending writes, and a later write
makes the host ask about the session again. That second round, and 5 s for each replica that does not
answer, give the stated 60 s. No tombstones are needed.

## Free space

On a disk of 400 MiB, one session of 64 MiB that was rewritten 7 times left 335 MiB in the cache, and
every guest write failed.

| Option | Verdict |
|---|---|
| Evict on the cache's own `ENOSPC` | Not enough: the VM is another process, and may fail first. Kept for quotas and inodes. |
| Limit the cache to a fraction of the disk | Ignores the VMs and other programs |
| Evict when a guest write fails | Too late for a real guest, which has seen an I/O error |
| **Keep a reserve free, checked at each write and on a timer** | Chosen |

A fixed 100 ms timer would be 8,000 events a second in a simulation of 800 hosts, so the interval follows
the free space: 5 s from 20 GB, and about 1 s at the reserve of 4 GiB. The case above now completes all
writes with 192 MiB of the disk in use.

Packs that a new snapshot replaces are removed when its upload ends, because the list of its packs is
at hand then. Manifests stay: a restarted agent needs that of a VM's base to serve cached template pages
during a store outage.

With another program filling a disk of 600 MiB, the cache went from 32 MiB to 0, and the idle agent used
0.2% of a core and sent no store request. A resume on that host failed in 0.03 s and was not retried.
A partly loaded VM, however, downloaded its ranges again after every failed install: 21 MB/s, 6.7 requests
a second and 6% of a core. Since the loader waits for an install to succeed, it sends no request and uses
0.3%; a blocked fault adds 0.7 requests a second.

## Requests behind a missing page

The stand-in held its execution lock across a page fault, so during a store outage a read of a present
page timed out behind a blocked one. Reads and writes now wait for their pages before they take the lock.

A digest is longer than one step. Waiting for all of its pages first would be simplest, but hashing would
no longer overlap with loading. It instead releases the lock at a fault, and continues if nothing was
written meanwhile. Otherwise it waits for all pages and starts again, which happens at most once.

Letting writes pass a blocked request created a new case: a write, also a background write, can replace
the page for which a request waits. The host then has nothing to install, so the write must wake the request.
