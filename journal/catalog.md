# Forks and named snapshots on shared packs

Collection relied on each pack having one session: it listed a session's keys, and kept what that session's roots named.
Forks need packs that outlive their writer, and no child's page may ever be collected. The rejected options below were
rejected by reasoning; none was built.

## Where shared packs live

| Option | Result |
|---|---|
| Copy the parent's objects for each child, or once for each entry | A fork costs the size of the sandbox, and a chain copies at each level. |
| Treat the fork point as a template | A template has no template, so a fork of a fork needs layers, and a resume one manifest for each. |
| Reference counts in the log | Each checkpoint would report its packs: hundreds of keys in each entry, and a count is wrong for good after a lost update. |
| Packs stay under their writer's keys, and manifests name the owner | Chosen. The old argument still holds: new roots come only from present roots, so what is unreachable in one state stays so. |

Version 5 is written only when a manifest has another session's pack, so every other manifest keeps its bytes.

## Whose manifests a collection reads

| Option | Result |
|---|---|
| Every member of the family | Each checkpoint of one of 1,000 siblings reads 1,000 manifests. |
| Hosts report each snapshot's owners | Exact, but one more field in the VM machine, its stored uploads and the recovery's evidence. |
| An entry lists its lenders, each with its newest lent capture | Chosen. A session that was never forked pays nothing, and a parent's later garbage needs no child's manifest. |

An entry copies its parent's lenders, so a chain's list would grow with its depth. The collector ends a deleted lender's loan once it
has read every root and none names that lender. An empty listing must not end it: a lost object can be put back.

A session with N named snapshots reads N manifests in each of its collections. A cache of references would remove that.

## A child is saved from its creation

The first plan gave a child a third source beside its saved snapshot and its template. Every rule about rollbacks, verification and
rewrites would have needed that case. Instead its saved snapshot is its parent's, under the id `0-0-0`, and those rules did not change.
Three comparisons of capture ids had to learn about sessions, because a parent and a child both have a VM 1.

The design had the recording of the checkpoint create the entry. Two commands need no pending state in the record: the API
waits for the recording, and the second command takes the saved snapshot if it covers the request. Both share one wait for the archive.
Children are created idle, and ordinary resumes start them, so a fork needs no placement of its own and cannot half fail.

## Recoveries without the archive

The importer finds a child by its manifest, and knows nothing of its entry, so it would collect the deleted parent. Rebuilding loans
from manifests fails for one that is unreadable, and for a VM whose host is away. One object for each forked session marks it instead, and
such a cluster keeps that session's earlier objects for good.

## Caches

Hosts erased a deleted session's files by owner, which would make every fork read the store again after each purge. For a lender they now
keep what the store's listing has. Listing each lender at every purge would cost 3 requests a minute for each lender and host, so the
interval grows to 10 minutes.

The record of a snapshot names only its own working-set packs, so inherited ones are requested after the manifest: one more round trip
for a fork that has saved without changing its working set. Copying them instead would store the working set once for each fork.

## Templates

Damage reports, the placement index and shared specs are all keyed by a template's name, and object keys contain it.

| Option | Result |
|---|---|
| Key everything by name and upload id | Touches each of those, and the stored records of three releases. |
| The builder invents a unique name, and the user's name is an alias | Sessions would show the invented name, and two first builds race for the plain one. |
| The state machine gives a rebuild a suffixed key, and tags select keys | Chosen. A template without a tag record has the default tag on itself, so no stored state changes. |

No count of a build's sessions is kept, because idle records are not decoded at start. The leader scans the sessions once a minute, and only
while a build has no tag. The sweep once deleted every other upload of a registered name at once; that is now a rebuild in progress, so it
waits until the upload is idle.

Tags point only to builds. E2B's named snapshots replace a named snapshot instead, because a client token must not move `base`.

## What the simulator found

`swarm` gives a quarter of its seeds a family with its own model. The first 271 such seeds passed, and three planted bugs were each caught in
3 of the first 4. In the recovery sweep, 8 of 42 seeds reported a lost write: the sweep's own client wrote to the cell of the family's
second write. That was the test's fault, and the client now leaves the family alone.

## Measurements

`crates/testing/sim/tests/forks.rs`, one seed, in simulated time: 8 hosts, 30 ms for each GET and PUT, no bandwidth limit, and 4 MiB of
incompressible memory. Nothing was timed on real hosts or with a sandbox of full size.

| | Result | Goal |
|---|---|---|
| 100 forks of a running session with 4 MiB unsaved, to the last first answer | 244 ms | 1 s |
| 100 creates from a named snapshot, on the hosts that ran those forks | 98 ms | 230 ms and the archive's lag |
| Stored bytes of that family, after each fork wrote 64 KiB, over its distinct bytes | 1.009 | 1.2 |
| Resume without a cache and first read, at depth 2 and at depth 200 | 70 ms, 68 ms | 1.2 times |
| Stored over live bytes of that chain, whose ancestors are deleted | 1.73 | 2 |

The chain ended with 61 lenders, not the guessed 32: small packs are merged only once a VM has loaded them, and each of the 64 ranges had
another last writer. An upload lists each lender's keys, so it sends that many listings. The 1.73 is the root's single pack, which is mostly
obsolete and stays for the same reason.

E2B's own tests of forks and snapshots pass on QEMU guests, 14 of 15. The other needs a snapshot without memory.

## Not solved

- A process that is running at a fork continues before the guest's init has handled the reseed. Closing that gap needs the guest's processes
  frozen in every capture, since any checkpoint can become an entry. [A case shows it](bugs/forks-draw-equal-random-bytes.md).
- The first restore of another session's snapshot on a host takes that owner's cached files for outdated and removes them, unless the
  manifest is cached. That costs only cache misses.

## Container images as input

Unpacking each layer over the previous ones, and deleting what its whiteouts name, is the obvious way. But a lower layer's symbolic link then redirects
an upper layer's deletion to the builder's own files. So the layers are merged as archives, in two passes, and the existing unpacking of one archive
follows. That decompresses each layer twice; the cost was not measured. A hard link must keep the contents that its target had in its own layer, so the
merge maps each path to an entry, and writes an entry under the first path that still has it. [Symbolic links and whiteouts](bugs/image-layers-ignore-symbolic-links.md) are resolved in that map.

## Entries, lenders and roots

A fork's saved snapshot is at first its parent's. Its own snapshots then store only what it has changed, and name the
[owner](../crates/data/snapshot/README.md#manifest) of each inherited pack. Objects stay under the keys of the session that wrote them.

The coordinators record each fork call and each named snapshot as an **entry**, with its children and its **lenders**: the ancestors
whose packs it may use. The [collection](../docs/storage.md#collection) of a lender keeps what any of these roots refers to:

| Entry | Roots |
|---|---|
| Named | Its snapshot |
| A fork's, or one whose name is deleted | Each child's saved snapshot, and the snapshot from which its VM was restored |
| With a child that is corrupt, or awaits consent after a recovery | All that the lender had stored when the entry was created |

A lender is collected when a child is evicted or deleted, when a name is deleted, and in each sweep. A deleted one keeps its record
until no root refers to it. See [Deleted data](../docs/deploy.md#deleted-data) for what remains of it meanwhile.
