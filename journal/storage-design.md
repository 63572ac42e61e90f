# Design details of storage

The constants, heuristics and reasons behind what [Storage](../docs/storage.md) summarizes, as of f39b5342. The code is authoritative.

## Snapshot engine

### Object keys

A session's manifest refers only to its own packs, to those of its ancestors and to a template.

Only a recovery without the archived log reads `restores`, `lenders`, the tombstones' notes and the **hint**. Each upload
overwrites its session's hint with the keys and lengths of its manifest and of the parent. A missing or unreadable hint is ignored.
Such a recovery also reads `hints/records`, where a replica notes a rollback that continued on a recovered VM, and what release e5be025f wrote to `moves`,
`registrations`, `abandoned-uploads` and `hints/rollbacks`. A session's hints are deleted with its objects or its record.

MinIO omits a directory that ends in `__XLDIR__` from listings, and SeaweedFS one that ends in `.versions`. New
sessions and templates cannot have such a name. A session that an earlier release created with such an id writes to `sessions/@SESSION@/` and reads both
directories. The leader writes its `@live-0` note after its start, so that a restore finds the earlier directory. The key
of a hint about such a session ends in `@SESSION@`.

### Store identity

The coordinators commit the id of the current timeline, and one store holds the **marker** that it names. Hosts get the id
with each heartbeat. A node whose store lacks the marker completes no upload, resumes no session, writes no tombstone and counts no
object as missing, so a wrong bucket or an unmounted volume only delays work. Placement avoids such a host.

A copy of a bucket has its markers too, so each recovery and each bucket move opens a new timeline. A replica first writes a
**challenge**, `replicas/NONCE`. Only if a majority of the replicas find that in their stores does it write the new marker and commit the id. Their endpoints may differ.

A copy that the cluster has not moved to keeps the current marker. So a node whose endpoint and bucket no binding has
recorded must pass a challenge too. Until then a host's snapshots are not recorded, no rollback that it has verified gives up a VM, and a replica neither writes nor looks up a
tombstone, verifies no snapshot or template, and does not search for lost commands or a rollback's newest manifest.
A host that lacks the challenge is `store_unreachable`, and the replicas log its address. An answer that takes
over 10 s does not count, because the replica then deletes the challenge.

A replica's new address is recorded only if a replica with a recorded address finds its challenge. If all have new addresses, the
cluster saves nothing until an operator opens a timeline or restores the addresses. A change of only a DNS name or a proxy is invisible, so seal before it.

After each change of the id, a host looks for its uploaded manifests before it reports them. It
rewrites a VM whose manifest the store lacks.

### Upload

1. Split the captured pages into batches of `pack_bytes`. Drop the pages that are zero, or whose
   hash equals that of the page at the same address in the template, the parent or a reusable pack.
   Store the rest of each batch as one pack. Pages of the working set get
   their own batches. An incremental upload compares with the 32 packs that it overlaps most, and
   with those of which it has captured a quarter. It waits up to 200 ms for their indexes, or not at all if it is
   urgent. A batch uses those that are cached or have arrived.
2. Copy the working set's scattered clean pages into new packs, and compact: copy the live pages of the
   emptiest older packs into new ones, until the referenced bytes are at most 1.9 times the estimated
   live bytes. Merge older packs with less than `pack_bytes / 8` of live pages when there are more than 32.
   These pages are read from the VM, so a pack stays while the VM has not loaded all of its live pages.
3. Store the manifest and its `snapshots` hint, and read the cluster marker.
4. List the objects of the session and of each other owner. The upload succeeds only if the marker
   exists, and the manifest and each of its packs is listed at its full length.

That is three store round trips in sequence, or four with step 2, when the manifests of the parent and
the template are cached. The template's manifest is read from the store as well, beside the other steps.
Only three cases wait longer for a download: a full capture needs its template's indexes, a resumed upload
verifies the packs that it reuses, and an inherited pack in which a read has shown a defect is read whole.

Store failures are retried with backoff and without limit, as are failed reads of a VM that has not
exited. An eviction also pins or reads back the frames that it inherits.

| Finding | Result |
|---|---|
| An object of this upload is missing | It is written again |
| The parent or template is unusable, and the capture is incremental | `ParentCorrupt`; the host reports the damage and uploads a rewrite, which never reads the parent |
| The capture is full, and the template is unusable or the parent has none | The snapshot is stored without a template |
| A rewrite inherits a pack that is missing or damaged | Ignored: the VM lacks those pages, and the snapshot is recorded as `incomplete` |
| The cluster marker is missing | The upload logs an error and waits for the marker |

After an agent restart, an upload lists the session's packs, verifies in full those that the same
VM wrote after the saved snapshot, and reuses their unchanged pages.

### Collection

A VM has at most one upload at a time, and its parent is the saved snapshot. A new snapshot refers
only to its own packs, its parent's packs, reusable packs and the template. An object can therefore
be deleted if the saved snapshot does not name it, and its writer's id is at most the saved id. A retired
VM's newer objects stay until the session's next snapshot or its delete, because a restore from a backup can
choose them. The snapshot from which the session's VM was restored is kept too,
because the VM loads pages from it, and so is what forks and named snapshots refer to. Any other snapshot can lose its objects at any time.

Each replica collects a share of the sessions as they change. After 5 s, the leader takes over from a replica that is down,
has just started, cannot delete or is behind. Every replica also examines all sessions once in each `--sweep-interval`.

### Restore

Restore describes the order in which pages are read. Each frame is verified before
use. The VM's devices may be larger than the snapshot's.

| Error | Condition |
|---|---|
| `Corrupt` | Five consecutive answers for one range had the same wrong bytes; or were missing or short, and a listing agrees. The cluster marker exists. The message names the object, and its session or template. It describes one node's reads; only a coordinator's marks a snapshot as corrupt. |
| `Stalled` | Requests failed for `stall_timeout` and none succeeded, nor is one from that period still transferring. A missing marker gives this error: the endpoint or bucket is wrong, or the store is empty. |
| `Incompatible` | The manifest matches its hash, but has another version or does not fit the VM |
| `Writer` | The VM driver refused a write |

### Settings

These are the fields of `EngineConfig`. Engines with different settings read each other's snapshots.

| Field | Default | Meaning |
|---|---|---|
| `frame_bytes` | 64 KiB | Uncompressed size of a frame |
| `pack_bytes` | 8 MiB | Maximum uncompressed size of a pack |
| `compression_level` | 1 | zstd level |
| `working_set_bytes`, `working_set_slack_bytes` | 128 MiB, 2 MiB | What one observation can add to a working set, which fills the 16 recorded packs; unneeded bytes that its packs may always hold |
| `copy_percent` | 50 | Share of a session's saved pages that compaction and working-set copies may reach before the latter stop |
| `upload_order` | Shortest first | Or FIFO, among uploads of equal priority |
| `upload_buffer_bytes` | 256 MiB | Page buffers of all uploads; their reads from the store use a quarter more |
| `restore_buffer_bytes` | 256 MiB | Page buffers of all restores and faults, which never wait for an upload's. Compressed working sets can use as much again. |
| `max_requests` | 128 | Concurrent data requests for each buffer budget |
| `operation_concurrency` | 16 | Concurrent packs or ranges of one upload or restore |
| `range_bytes` | 1 MiB | Size of the parallel reads of a working set |
| `urgent_batch_bytes`, `install_chunk_bytes` | 1 MiB, 1 MiB | Uncompressed size of one decoding job for which a VM waits, and of one install |
| `prefetches_indexes` | On | A read of a pack's first frame includes its index, which otherwise takes a request of its own |
| `peer_hedge_delay` | 30 ms | How long an urgent read goes to a peer alone |
| `hedge_percent` | 100 | Limit on hedged reads, as a share of the reads for which a VM waits; 0 disables them |
| `read_around_bytes` | 512 KiB | Pages that one fault loads, unless faults are sequential |
| `prefetch_buffer_bytes`, `prefetch_concurrency`, `prefetch_read_bytes` | 256 MiB, 64, 8 MiB | Page buffers of all background loads, whose compressed downloads can use as much again; concurrent ranges of one, within the bulk window; uncompressed size of a range |
| `initial_retry_delay`, `max_retry_delay` | 50 ms, 2 s | Bounds of the exponential backoff |
| `stall_timeout` | 30 s | See `Stalled`; does not apply to uploads |

Reads take buffers by class and then in rotation, and uploads by priority.
A pack whose PUT fails three times releases its buffer and is built again later.

## Restore

### Phases

The assignment holds the byte ranges of the working-set packs, so all reads start at once. Each
range is verified, decompressed on the compute pool and installed as soon as it and the manifest
have arrived. Pages of the working set that are in the template or in other packs are read after the
manifest, from the cache if it has them.

A read for which a VM waits (manifest, working set, page fault) is **hedged**. By default it is sent
twice at once, and only the body of the first response is transferred. That doubles these requests,
about 20 for a resume, and adds no bytes.

| `--hedge-percent` | Second request |
|---|---|
| 100, the default | At once |
| N below 100 | When the first byte is later than that of all but 0.8 × N% of the last 128 reads, between 5 and 200 ms. At most N% of the reads get one, plus a burst of 32. |
| 0 | None |

Each 503 takes ten hedges from that budget, so hedging stops while the store throttles. A body that takes
four times as long as nine in ten do, and at least 250 ms, is requested again too, for at most 2% of the reads.
The slower request is cancelled, and a spare connection takes the place of its
connection. One for at most 64 KiB completes instead. Lower the setting if the store's latencies depend on
the key: a second request then gains little.

After the working set, a task of the agent supplies pages until none is missing or the VM exits.

| Work | Reads |
|---|---|
| Page fault, cached or already downloaded | The page's frame. The pages around it follow in the class of predicted pages. |
| Page fault, not cached | The page, and the missing pages around it in its pack: 512 KiB, doubling up to a pack while faults are sequential |
| Background load | The tiers, in order, in reads of up to 8 MiB of pages |
| Template | Copied to the cache after the background load, if it is admitted |

Each fault tries the cache at once. Up to 16 faults of a VM read the store at a time, oldest first.

Frames without a needed page are skipped, unless they are in a working-set pack or in a gap of at most
16 frames between needed ones.

### Peers

A lazy restore reads its own cache, then a **peer**'s cache, then the store. The peer is the host that last ran the session, or the
parent of a fork that has never run, unless that host is suspect or unresponsive. The replica that sends the assignment adds the peer's URL and a
read token; the log has neither. With a peer, the working set is requested after the manifest, and from the store as soon as an urgent read turns to the store.

| Event | Result |
|---|---|
| The peer has the range | It is verified against the recorded manifest, installed and cached |
| A miss, an error or wrong bytes | The store is read at once. None of these is evidence of damage (R32). |
| No answer in 30 ms, or 1 s for a bulk read | The store is read too, and the first valid answer counts |
| After an error or a late answer | The store is read at once, and the peer gets one request at a time until it answers in time |

A peer serves only the manifest and the packs of the token's snapshot, only from its cache, and in the requester's class. A restore has at most 2 MiB of urgent reads in transit, and the 30 ms count from when each is sent. Each host has at most
four bulk reads from peers, and four bulk replies, in transit. Templates, eager restores, restores that a new agent continues, read-backs and verifications use no peer.

A resume with `skip_peers` uses none either. A guest's response has the header `Sandplane-Restore-Source: peer` while a peer has supplied all of the session's
own data for which its VM has waited. Otherwise its value is `store` once a page fault has missed the cache.

### I/O scheduler

One scheduler on each host orders its reads, compute jobs, cache accesses and installs. It needs no setting.

| Class, by priority | Work | Kind |
|---|---|---|
| Fault | A page on which a guest is blocked | Urgent |
| Working set | What a restore needs before the activation | Urgent |
| Predicted | Pages that a running VM will probably need soon | Bulk |
| Upload | Compression, compaction, and the reads of an upload. PUTs have their own scheduler. | |
| Session | The rest of a session | Bulk |
| Template | Template copies | Bulk |

Urgent work waits only for other urgent work, or for two install chunks of its own VM. In every queue one
grant in eight goes to the longest waiter, so no class starves.

| Resource | Urgent classes | Other classes |
|---|---|---|
| Store | Sent at once | Bulk reads wait for the window |
| Buffers | 256 MiB, and 32 MiB for faults on cached pages | 256 MiB for compressed downloads that wait for their install, and 256 MiB for decoding them; uploads have their own |
| Compute pool | Every core | Three quarters of the cores |
| Cache disk | At once | Four reads or writes at a time |
| Installs into one VM | A fault at once; a working set in four chunks of 1 MiB at a time | Two chunks at a time |

While the machine's unwritten pages exceed the kernel's `dirty_background_ratio`, the host starts one read of the
session and template classes in 500 ms, so that the kernel does not make guests wait for writeback.

A VM that accepts no chunk for 500 ms, because it is stopped or its disk hangs, loses its share of the
buffers and its promotion. Nothing more is downloaded for it until it continues. Each such stall doubles its
timeout, up to 8 s.

### Bulk window

The window is the number of bulk reads that a host has in flight. A read below 2 MiB counts in proportion.
A full store slows the bodies of all its connections, so every host sees that and yields, and urgent reads
keep nearly the full speed of a connection.

| Event | Effect |
|---|---|
| The median read of a round takes over 1.15 times as long as at the best body rate that two consecutive rounds have reached | The window shrinks to between a half and a quarter. First-byte latency is no signal. |
| Any other round in which reads waited | It grows by 0.25 more than in the round before. A new host starts at 1 and doubles. |
| The window is below 1 | Reads are spaced. The floor is one connection for a quarter of the time, so every load ends. |
| Two slow rounds at the floor, or a rate 16 times below the best | The current rate becomes the best |
| At most N reads were in flight for 1 s | The window is at most 2N, or 4 |
| No bulk read for 1 s | The window restarts between 1 and 4 |
| A 503 for any read | The rate of bulk requests halves, down to one a second. It doubles again after each 8 reads and 2 s without a 503, and also in 15 s, and faster afterwards. A VM's store faults from the third on are limited too, to four times that rate for the host. |
| The host is reading a working set | Bulk reads start only one at a time |

Predicted pages have a separate queue, with four times the window. A VM is **promoted** to that queue at its
third fault that needed the store, or when an upload needs all its pages. A host promotes two VMs at a time.

A VM depends on the store until its background load ends. That takes longer on a full store, and during
that time a store outage blocks its accesses to missing pages.

### Prediction

A **period** is the life of one VM, from a create or resume to the eviction. The host samples the VM's
accessed pages after each request, and each manifest holds those of the last four periods. A period's
**first answer** is what the VM reads until no request is open for 250 ms, or until a request ends with
`working_set_bytes` read.

| The VM was | The next working set: its last 1 MiB of writes, and |
|---|---|
| Resumed | Its first answer, and the pages of its own working set that it read at any time. The three earlier first answers join if answers recur: a quarter of the pages that were new in one had been in an earlier one. |
| Created | Its last reads, and the template's working set |
| Adopted after an agent restart, or has read nothing | The previous working set |

A working set has no limit, but one observation adds at most `working_set_bytes` (128 MiB), so one large
command does not delay the next activation. Pages that two first answers read always count.

A template's working set is recorded when it is built, and stored in packs of its own.
It is installed for every create and first resume, also at the addresses that the session has overwritten.
A template from raw images has none. No prediction uses another session's accesses.

### Tiers

The other pages load in this order, from the arrival of the manifest. A session is **stable** if its last first
answer needed only its working set; its tiers then have a lower class, and start once that is installed.

| Tier | Class | If stable |
|---|---|---|
| All private memory, if the host can download it within one first-byte latency, by its own measurements | Working set | Predicted |
| The rest of the last first answer; packs of which the last period touched half; earlier first answers and the template's working set | Predicted | Session |
| Packs of which the last two, three and four periods touched half | Session | Session |
| The other memory packs, then disk packs with touched pages, each by their touched share | Session | Session |
| Touched template pages, in packs of which they are an eighth | Template | Template |
| The other disk packs | Session | Session |

A period's writes are dense in its own packs, and compaction keeps touched pages apart from the others.
Pages that were only read stay scattered: copying them would cost more than the period's writes.

### Templates

A VM installs only the template pages that it is predicted to need or faults on. The cache **admits** whole
templates up to half of its size. Once that is full, a template replaces the least restored ones only when
it has twice their restores on this host, plus 8. The counts are halved every 256 restores.

| The template is | Its other pages come from |
|---|---|
| Admitted | The cache, to which the host copies it once. The VM then needs the store only if a cache file is damaged or evicted. |
| Not admitted | The store, through the cache. **An access to an uncached page blocks during a store outage.** |

Give `--cache-size` twice the stored size of the templates that must survive an outage.

### Eviction order

A file's age is the number of cache operations since its last use or since its session's last upload.

| Files | Evicted |
|---|---|
| Of a session that is idle after a run on another host, unless forks use its packs. The host learns that within 20 s. | First |
| The **predicted** packs of a session's last upload, with its manifest: the working set, and the packs of which the last period touched half | At eight times the age of other files |
| Others | The oldest first |

A long sleeper thus keeps what most of its first answer reads, and faults to the store for the rest. A restarted agent has forgotten the ages and which files are predicted.

### Free space

The cache shares its file system with the VMs, and evicts files to keep a **reserve** free: 4 GiB, or
half of the file system if that is less. It does not matter which program uses the space.

| Event | Effect |
|---|---|
| Before each cache write | Files are evicted until the write leaves the reserve free. If it cannot, the write is skipped. |
| Every 100 ms to 5 s: the time in which 4 GB/s would fill the free space | Files are evicted until the reserve is free or the cache is empty |
| A cache write fails for lack of space, inodes or quota | Half of the cache is evicted |
| A VM's write fails for one of those causes | Half of the cache and another 128 MiB are evicted, and the write is repeated |

Admitted templates are evicted last, and pinned packs only after their scrub. While a VM lacks pages and its next snapshot must be a rewrite,
the files that its session and its template had cached are not evicted at all, because they may be the only intact copies.
A new agent therefore evicts no file until it has registered and knows its VMs' assignments.

### Deleted sessions

A host removes a deleted session's cached files **within 60 s** of the delete. A host that was down or
could not reach a ready coordinator does so within 60 s of its return. Of a session whose packs forks use, it keeps
the files that the bucket still lists, and lists them again at growing intervals of up to 10 minutes.

| Data on a host | Removal |
|---|---|
| Cache files, named `session@ID@...` | At its start and every 10 to 20 s, the agent asks a coordinator which of its cached sessions are deleted or unknown. A failed removal is logged and retried. |
| A cache with `--cache-size 0`; cache files of another cluster, or without an owner in their name | When the agent has registered, except for the files that a rewrite may need |
| The VM's directory, also after a crash or on an older copy of the disk | When the host learns that the VM is retired |
| Logs | They keep the session's id, and hold none of its contents or metadata |

Files are unlinked, not overwritten. Erase the disk of a host that will not return.

### Failures

A missing page was never written since the restore, so it is the same in the VM's **base**, the
snapshot from which it was restored, and in every snapshot that the VM saves.

| Event | Result |
|---|---|
| Checkpoint or eviction | The incremental capture holds only written pages, and the snapshot inherits the others. Nothing is loaded for it; an eviction pins or reads back the pages that the VM holds. |
| The VM cannot tell which pages it has written | The host takes a rewrite |
| A checkpoint replaces the saved snapshot | The collector keeps the base until the VM is retired |
| Agent restart | The VM holds its missing pages and the reference to its base. The new agent continues from those. |
| Object store outage, or a full disk | Accesses to missing pages block, and continue afterwards. Other accesses are unaffected. While installs fail, the background load downloads nothing. |
| Damaged reads before the activation | The resume moves to another host, and a coordinator verifies the snapshot |
| Damaged reads after the activation | The host reports them once, and a coordinator verifies the snapshot. The host installs every frame that is intact in the cache, the base or the VM's own saved snapshot. Accesses to the other pages block, and it logs an error that names the object. They never read as zeros. |
| A damaged object is put back | Blocked accesses continue. They are retried at intervals of up to 2 s, and the background load of up to 20 s. |
| Saving a VM after damaged reads | The host takes a rewrite |

### Lost pages

A VM verifies each page that it reads from its files by a checksum. It reports the
pages that its host's disk has lost, and the agent offers it those of the saved snapshot, or of the template before
the first save. A snapshot that is stored and not known as saved yet comes first.

If the disk refuses more repaired pages than fit the guest's memory size, a stand-in VM fails the request with 503 after three
refusals, and a Linux guest's access waits. An upload needs no repair of
a page that is unchanged since the saved snapshot: it skips a compaction that cannot read the page, and a rewrite treats it as
a missing one. An upload that needs any other lost page fails, and the VM is kept.

## Uploads

### Background checkpoints

A host checkpoints a running VM without a request, so that an eviction uploads only the remainder and
a crash loses less. The VM keeps serving.

| `sandplane host` flag | Default | Meaning |
|---|---|---|
| `--max-unsaved-age` | 30s | The bound of a session that has none of its own. `0s` disables it, as does a `--checkpoint-interval` of `0s`. |
| `--checkpoint-idle-delay` | 30s | Checkpoint this long after the last request, or after half of the session's idle timeout if that is shorter. `0s` disables it. |
| `--checkpoint-interval` | 5m | Checkpoint a VM whose oldest unsaved write is this old, with or without requests. `0s` disables it. |
| `--precopy-rounds` | 2 | Maximum checkpoints before a drain freezes a serving VM |
| `--precopy-min-size` | 8 MiB | A drain freezes a VM at once if less than this is dirty |

A workload file has the same names, with underscores, in `[cluster]`.

- The host counts each running VM's dirty pages every quarter of the interval, and at least every 60 s,
  also when checkpoints are disabled. `sandplane_host_unsaved_age_seconds` counts from the last time at
  which the VM was known to be clean, also across a restart of the agent.
- A VM whose driver cannot count is dirty, so a running QEMU guest is checkpointed in every interval.
- A background checkpoint is skipped if no page is dirty. An eviction always captures. Dirty pages are
  not activity, and do not delay an idle eviction.
- A checkpoint that `max_unsaved_age` does not require is deferred if it would raise the VM's checkpointed bytes above 1.25 times the distinct
  bytes that it has dirtied since its resume. Work that is unsaved for four intervals is saved anyway,
  so a VM that rewrites the same pages for hours uploads them every 20 minutes. Only recorded
  checkpoints count, and none is deferred for a VM that a restarted agent has adopted.
- These are not guarantees: a slow store delays a background checkpoint without limit. Call
  `checkpoint` to know that a write is saved.

### Maximum unsaved age

0 turns the bound off. A page that is rewritten continuously is uploaded by every checkpoint, so a higher bound saves bytes.
In the reduced `idle-wave` scenario, 30 s uploads 33% more than no bound, and 120 s 17% more.

| Situation | The checkpoint starts |
|---|---|
| Requests continue | When the oldest unsaved write has 3/4 of the age. Earlier, down to 1/4, to leave twice the last upload's duration. |
| No request for 1/3 of the age | As soon as that write has 1/2 of the age |
| The last upload took over 1/2 of the age | After a pause as long as the excess, and at most the age. The bound is then missed, and a congested store gets fewer uploads. |

### Returns during a drain

A guest request through a coordinator counts as a resume.

1. The first resume defers the drain, and at once returns the same VM as `active` under a new epoch, even if that was frozen. The
   pre-copy and the read-back continue, also across further evict calls and returns. The read-back omits the
   packs of the final upload that the return interrupted, as it would have without it.
2. The VM serves for at least 1 s, and until the read-back has ended. It takes further rounds until the remainder would upload in 500 ms at the
   previous round's rate, but at most 4 beyond `--precopy-rounds`, and none if that is 0.
3. The host reports that. The session is `evicting` again, and its history gets a `drain` event.
4. No resume interrupts this eviction, so the drain ends. A resume makes it urgent, waits for the remainder, and continues on
   another host.

On a host that is shutting down, every eviction is like the last one. An undrain leaves a VM of step 2 on its host.

### Rewrites

An ordinary snapshot inherits every unchanged page. A **rewrite** replaces stored data that may be
damaged. The next checkpoint or eviction is one if the saved snapshot is not `intact`, if its template
is reported as damaged, or if the host
has read damaged data of the session since its last complete rewrite. An ordinary upload in flight is
stopped. Failed requests to the store are damage only as described under Read-back.

1. The host installs every missing page that is intact in its cache or the store. If that would use the disk's
   reserve, or an install fails, it only reads them, and reads them again for the upload.
   It waits during a store outage. Each rewrite reads each damaged range five times from the
   base and from the saved snapshot, which takes about 1 s each, `prefetch_concurrency` at a time.
2. It stores those pages and every other that the VM holds. That includes the template's pages, so the session's stored
   size grows by that of its template.
3. The snapshot inherits only the missing or lost pages that could not be read.

| It inherits | Recorded as | Then |
|---|---|---|
| No page | `intact` | The damaged objects of the session are no longer needed |
| Some pages | `incomplete` | An eviction ends, and a coordinator verifies the snapshot. If it is `corrupt`, putting back the objects that hold those pages repairs it. |

A snapshot can inherit pages only from a manifest. A host therefore keeps a copy of the base's manifest and the template's with
the VM's files. If a restarted agent finds no intact one there, in the cache or in the store, and none of the saved snapshot,
it keeps a VM that lacks pages, and the eviction waits for a repair.

### Pins

| The pack | The eviction |
|---|---|
| Is cached whole and intact | Pins it, without a request to the store. A template's pack is verified only when it is first pinned. |
| Lacks at most half as many bytes as its read-back needs | Downloads those, and pins it |
| Would raise the pins above 3/4 of the cache's capacity, lacks more, or cannot be synced | Reads it back |

A VM that has been quiet for 3/4 of its idle timeout starts early. It pins each such pack after downloading what the cache lacks, up to twice
the bytes of a read-back. Its eviction then only verifies the files again.

| The scrub reads | When |
|---|---|
| The least recently pinned packs | While pins exceed half of the capacity, which free space can reduce. These reads yield to all loads. |
| Any pack | After 6 hours in one agent, or when another object of its session or template is found damaged |
| All packs | Once a draining host has no VM; these reads also yield to congestion. It is safe to reboot before, and `drained`, so safe to erase, only afterwards. |

An intact copy ends the pin, as does the delete of its session. A missing or damaged one is stored again from the cache if a saved or named
snapshot needs it. Before a coordinator records a snapshot as `corrupt`, it asks every live host to do the same with any cached pack or manifest,
pinned or not. If the only copy is on a host that is down, the session is `dead` until that host returns.

### Read-back

Of each inherited pack that it does not pin, an eviction reads from the store every page that the VM holds,
template pages included. Damage causes a rewrite, and a store outage delays the eviction. An upload that began before
the eviction, for example before the host's lease expired, is recorded as a checkpoint, so its packs are read too.

The final snapshot is saved as soon as it is stored, and the session stays `evicting` until the read-back ends. If the
host is lost meanwhile, the session requires a rollback, to that snapshot.

An object that a read-back, an upload or a rewrite's load cannot read counts as damaged if its reads have failed for 10 s, or
for 2 minutes with 503, and then fail five more times while the store supplies the cluster's marker. For the next 2 minutes the five suffice.
A coordinator applies that rule only to a snapshot that is already `incomplete` or `corrupt`, or whose VM is unsavable, and only if no peer can read it.

| Operation | Read-back |
|---|---|
| Idle eviction, evict call | Runs beside the final upload. It shares the bulk window with background loads, and goes ahead of them if a client waits. |
| Drain | The VM serves until its saved snapshot is read back, unless an evict call ends the pre-copy. Checkpoints replace that snapshot; the VM is frozen after three were read. |
| Checkpoint, return to the same VM | Does not wait for it. A drain's last eviction reads only what its earlier reads have not covered. |
| The last snapshot of a VM that has exited | None |

With `--read-back`, an eviction therefore downloads about as much as its VM holds in stored form. It pauses the VM's background load, so that
this does not grow, and skips the packs that a newer snapshot has replaced. Each page is read once per eviction or drain,
so damage that begins after that read is not found; neither is damage to a page that the VM lacks. `fleet verify`
or a restore finds those. Any upload, a checkpoint too, reads an inherited pack whole if a read on its host has
shown a defect in it.

### Failures

No timeout ends a capture or an upload. A lease still stops the guest meanwhile, and a delete still
destroys it. After a failed capture or upload the host keeps the VM, and retries after 100 ms,
doubling up to 5 s. A capture whose pages fail eight reads in a row, in about 5 s, is replaced by a new one if its VM is alive.
An upload whose VM does not answer a read for 1 s holds no share of the host's upload memory or window meanwhile.

After three such captures in a row, as with an unsaved page on a bad sector, an eviction gives up, with the event `vm_unsavable`.
So it does once captures have failed to open for about 20 s, as on an aborted file system.
The VM can hold the only intact copy of saved pages, so the leader first verifies the saved snapshot, and the eviction continues meanwhile.
The session is then `idle` with `rollback_required` if its snapshot is intact, and `dead` with `vm_unsavable` if it has none or a corrupt one.
The host keeps the VM, and is not `drained`.

### Working set

A snapshot names the pages that its next resume is predicted to need first, and
keeps the session's own among them in a few packs.

Dirty pages of the prediction go straight into packs of their own. Clean ones are copied from their
packs, unless those can serve as they are:

| Condition for keeping packs | Limit |
|---|---|
| Unneeded pages of all working-set packs | A quarter of the needed ones, or `working_set_slack_bytes` if that is more |
| Stored pages of each | 1.9 times its live pages |
| Number | 3 more than the least that could hold the prediction; the smallest are merged |

A stable working set is therefore copied once. Copies stop while they and compaction exceed half of all
pages that the session has saved (`copy_percent`), plus one working set. Uncopied pages cost a resume a
second round of reads.

### Scheduling

A host's uploads take turns pack by pack. A priority changes while its upload runs.

| Priority | Upload | Packs in flight at which it waits |
|---|---|---|
| Urgent | An evict call, or the last eviction of a drain for which a resume waits | 4 × window |
| High | A checkpoint call, or the final snapshot of a drain | window |
| Normal | An idle eviction, or a pre-copy round | window |
| Background | A background checkpoint, or an eviction that a return cancelled | window / 4 |

Within a priority the upload with the fewest bytes left goes first. Every 16th pack goes to the
upload that has waited longest, whatever its priority.

The window is between 1 and `max_requests`, and is at most 16 when the host has no pack in flight.

| Event | Window |
|---|---|
| A PUT succeeds, and half of the window is in use or it is below 16 | + 1 |
| A PUT takes over 1 s and over 4 times the fastest recent one of its size | Halved once per round, to no less than 4 |
| A PUT fails or gets 503 | Halved once per round, to no less than 1 |

A failed PUT keeps its slot for 100 ms and then backs off. During an outage a host therefore sends at
most 10 packs a second, or 40 with urgent uploads, and afterwards it starts again from one.

## Page store

### Guest API

Requests execute one at a time, so each is atomic. A write is applied whole, after its entire body has
arrived. While a request waits for a missing page, others execute.

Background writes overwrite pseudo-random pages of `range` while the VM runs. They do not count in
`write_sequence`, and the setting is saved with the snapshot.

A range outside the device or an unknown field gives 400, and an unknown path 404. A write that
meets a full disk is undone, and repeated once after the agent has evicted cached files. If that fails too, it
gives 503 `no_capacity`. If the undo needs space too, as on btrfs, the
VM applies it in memory: reads and captures work, and writes to that device fail until space is freed.

### Freezing and leases

The VM checks its lease on `CLOCK_BOOTTIME` when a request arrives, when it applies the request, and
before it answers. It reads the deadline from a page that it shares with the agent that last ran
it, so the deadline holds while that agent is dead or paused.

| The VM is frozen, or its lease expires | Result |
|---|---|
| Before the request is applied | `VmError::Frozen`; the request is never applied, even after a thaw |
| Between applying and answering | 503 `unavailable`; a write was applied |

### Captures

A capture copies no page, so a running VM keeps running. Before the guest overwrites a captured
page, it copies that page to an unlinked file, which is emptied when the capture ends.

A capture is incremental if its parent is the restored base, the previous capture, or that capture's
tracked parent. With any other parent it holds every page that may be non-zero. Dirty tracking is
in the VM's process and survives a restart of the agent.

If the VM has written nothing since the capture, the capture stays readable while the VM is stopped
and after it has crashed. Installs of missing pages are not writes.

### Missing pages

Before a VM first runs, the host can mark pages as missing, and install them at any later time.

| Event | Effect |
|---|---|
| The guest reads a missing page, or writes a part of one | The request blocks. The host learns only that page, as it would from a real VM. |
| Another request arrives while one is blocked | It executes, or blocks on a page of its own. A blocked request keeps only its request slot and its buffered request body. |
| The guest is written while a digest is blocked | The digest waits for the rest of its pages, one at a time, and then starts again. |
| The guest overwrites a whole missing page | It does not block. The page is no longer missing, and requests that wait for it continue. |
| A background write covers a part of a missing page | It is skipped. |
| An install names a page that is not missing | That page is ignored, so a late install never overwrites a write. |
| An install fails | The pages that it did not write stay missing. |
| A blocked VM is frozen | The request fails with `VmError::Frozen`. |
| The VM is captured | Missing pages are clean. A capture that would be full fails while any is missing. |
| The agent restarts | The VM keeps the missing set, its pending faults and the name of the snapshot to load from. |

The VM records the pages that the guest reads and writes, and separately those read up to its first
answer. The host predicts the next resume's working set from them.

Installs and fault waits bypass the ordered queue of control operations, and each in flight has a socket of its own.
A guest request keeps the VM's thread for 4 ms at a time.

| Pages | Install |
|---|---|
| Memory | The agent's threads copy them into holes of the VM's memfd with `UFFDIO_COPY`, which never replaces a page, and then tell the VM. This needs no privilege. A restore that starts over, or a failed write, revokes the agent's mapping. |
| Disk; memory before Linux 5.11, or where seccomp denies `userfaultfd` | The agent stages chunks of 256 KiB in a memfd, two at a time for each install, and the VM writes them. |

### Processes and files

A VM's command line ends with its host's data directory and a name that holds its key and size.
It runs in its own session on one thread, and inherits no environment variable. It listens on two abstract
Unix sockets, and both ends check the peer's user. The agent holds four descriptors for each VM, up to
two more for each chunk in flight and for the wait for a fault, up to 20 that it keeps for later installs, and five for an open capture.

| Event | Effect |
|---|---|
| The agent is killed | VMs run until the lease deadline. The next agent finds them in `/proc`. |
| A VM is stopped (`SIGSTOP`) | Its own operations wait. It can be adopted and destroyed. |
| A VM is killed, or the machine reboots | The VM is reported as exited; after a reboot only once its lease has expired, because a clone of a running machine looks the same. A snapshot that was stored before is recorded first, also by the next agent. |
| The agent restarts, and an ended VM has no files | `agents.json` shows a reboot, or proves the exit if nothing listens on the VM's socket. |
| A destroyed VM's files cannot be removed | The destroy is reported, and the removal is retried every 5 s. |
| The data directory is erased, or swapped for an older copy | Live VMs keep their open files and lose nothing. A VM that has ended is unknown without its `process.json` or its agent's entry in `agents.json`. |
| The disk loses a write, or another program modifies `disk` in place | The page is **lost**, and is never served or captured. An access to it waits until the agent has repaired it. If the saved snapshot lacks its contents, the VM exits: the session needs a rollback, and its exit reason names the page. |
| A read of the VM's files gives `EIO` | The VM exits if its file system is shut down, and the page is lost if a writeback of that file has failed. Otherwise the read can be repeated. |

Linux reports a failed writeback only to a sync, and later returns the device's old bytes. So the VM keeps
a checksum of each page of its files in a memfd, 8 bytes for 4 KiB, and every read verifies it.

The VM's memory is a memfd, so its touched pages occupy the host's RAM or swap, and never wait for the disk.

A restarted agent must have the same user, data directory path, pid namespace and network namespace
as its VMs. It refuses to start if its directory has the files of a live VM of another path or user.
Under systemd, set `KillMode=process`, or stopping the agent kills them. A reboot is
evidence of an exit only on a machine that has `/etc/machine-id`; elsewhere the sessions settle
after `host_lost_timeout`.

## S3 client

### Using another S3 service

The service needs PutObject, ranged GetObject, ListObjectsV2 and DeleteObjects or DeleteObject with read-after-write
consistency, and the bucket must exist. Credentials are static: the client reads no instance
metadata and does not refresh them. It uses no proxy and follows no redirect. HTTPS uses the
system's CA certificates, or those in the file that `SSL_CERT_FILE` names.

- URLs are path-style, so Amazon's directory buckets are not supported. The region must be the
  bucket's; the error for a wrong one names the right one.
- The key needs `s3:PutObject`, `s3:GetObject`, `s3:DeleteObject` and `s3:ListBucket`.
  Uploads and restores list objects too.
- In a versioned bucket a delete frees nothing. Do not add a rule that expires current objects.
- Amazon S3 refuses requests from a node whose wall clock is wrong by more than 15 minutes.

| Response | Meaning to Sandplane |
|---|---|
| 404 with code `NoSuchKey` | The object does not exist. |
| Any other 404, such as a missing bucket | A failure, and no evidence that data is lost. |
| 200 to a batch delete, with an error for any key | A failure; the whole batch is repeated. |
| 200 to a listing, with neither `IsTruncated` false nor a continuation token | A failure, never the last page. |
| 503, 429 | Throttled. |
| No progress for 20 s | A failure with unknown outcome, except for an upload to a server that still answers. |

A request has no time limit while its connection moves data. An upload that sits in the server's
socket buffer shows no progress, so the local store sends `102 Processing` four times a second to
clients that ask for it with the header `sandplane-progress`. In the response, that header counts the
consumed bytes. With any server, an upload that stalls
is followed by an unsigned `HEAD`, and fails if that gets no answer. Otherwise it stays open, through
a silence of up to 21 minutes, and is sent again after each 20 s in which no copy moves data. The
first success counts. To spare a congested store, a node repeats one upload above 256 KiB in 20 s,
until a repeat overtakes its original.

### Connections

A store closes an idle connection within seconds, which is sooner than a host's next resume. A host
therefore keeps unused connections established, with their TLS handshakes complete. They send no request.

- Their number grows with the largest burst of requests so far, up to `--store-spare-connections` (48).
- Each is replaced when a request takes it, when the store closes it, and after 15 s. That is 3 handshakes
  a second for each host, or 10 if the store closes them after 5 s.
- The store must accept that many more connections from each host. Set the flag to 0 for a store with a low
  connection limit, or on a network where a handshake costs nothing.

A connect has 2.5 s, divided among the addresses of the endpoint's name, which are tried in order. With name
resolution and TLS it has four times as long. After a connect has run out of time, the round trip is measured, for up to
60 s, and later connects get twice the result for each address. The same holds between nodes and for clients.
