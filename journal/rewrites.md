# Saving a VM whose stored data is damaged

## Problem

A full capture failed while any page was missing. If one missing page was unreadable, the host took
an incremental capture instead, ignored every missing inherited pack, and reported the snapshot as
full. With two lost packs, of which the VM had loaded one, the eviction reported a clean save and
destroyed the only copy of that pack's pages. Damage that only `fleet verify` or a page fault had seen
caused no rewrite at all.

## Decisions

These options were compared by reasoning, not by measurement.

| Question | Chosen | Rejected |
|---|---|---|
| What to do if the VM lacks an unreadable page | Store all that it holds, inherit the rest, and record the snapshot as incomplete | Keeping the VM: one lost object would block a drain. Rewriting only the packs known to be damaged: a verification stops at the first, so the list is never complete. |
| Where the inherited entries come from | The manifest that the page loader holds in memory | Reading the parent again: that fails for a damaged manifest, and on a host whose reads are all corrupt |
| The same after an agent restart with no readable manifest | Keep the VM and wait | Storing the manifest in the VM: it adds a copy to every resume, for a case that needs three faults |
| The template | Never deduplicate against it. The cost is a private copy of the template for each rewritten session, also after bad reads on one host. | Trusting its indexes: they say nothing about the frames. Verifying it whole first: see below. |
| A range with one damaged frame | Take each frame from one more read or from the cache | Giving up the range, which is up to 8 MiB for 64 KiB of damage. Reading each frame with retries, which is 128 times 5 requests for a lost pack. |
| A store outage or a full disk during the load | Wait | Ending with an incomplete snapshot, which could discard pages that only this host's cache holds |
| A slow capture | Run it in the background, with no timeout | A timeout that grows with the VM's size, which still judges by age |

## What went wrong

- The first version verified the template and then deduplicated against it. Damage that was reported
  during that upload did not stop it, so it was recorded as full and the VM was destroyed. Tracking which
  rewrites depend on the template would need two more snapshot bases and a second kind of obsolete
  upload. A rewrite that depends on nothing has no such race.
- Once a verification can clear a suspicion, the delayed report of a stopped upload can be recorded.
  The upload that replaced it then has the wrong parent and would never be recorded. The state machine
  now stops an upload whose parent is not the saved snapshot.
- A background capture of a VM that has exited fails at once. The VM's task polled the upload before
  the exit, so it started uploads without end, and the test `an_exit_is_reported_during_a_capture`
  grew to 64 GiB. 600 `swarm` seeds had passed with that bug. The task now polls the exit first.
- On a full disk the background load downloaded 24 ranges at each retry: 21 MB/s and 6.7 requests/s
  for one VM. It now retries the install of one page that it has kept, and sends no request until
  that succeeds.

## Templates in the cache

A VM loads template pages only on faults, from the cache. The copy was made once, with writes that a
slow disk drops, and an eviction was not noticed, so a VM could depend on the store for its whole life.

| Option | Result |
|---|---|
| Install every template in every VM | One copy for each VM instead of one for each host |
| Pin templates in the cache | The cache could not free a full disk |
| Copy again after an eviction | A loop on a full disk |
| Wait for each write, evict templates in use last, and install on failure or eviction | Chosen |
