# A rewrite evicted the only intact copy of its pages from the cache

Found by a model that wrote none of the code, testing the fix of rewrite-fills-disk.md, which made it likely.

**How it showed.** A template's packs were lost in the store and intact in a host's cache. With free space just above the
reserve, a drain left the session `dead`.

**Cause.** Without room to install its missing pages, a rewrite reads them twice. Its own packs went to the cache
meanwhile, and evicted the template. On a small disk the installs did the same, as could any other writer between the report
of the damage and the rewrite.

**Fix.** While a VM lacks pages and requires a rewrite, the cached files of its session and its template are pinned. Neither
the capacity, the reserve, a failed write nor a later upload removes them. A write to a pinned file is skipped while the
cache is over its limit. The pin ends with the requirement, with the last missing page, or with the VM. Erasure ignores it.

| Option | Result |
|---|---|
| Do not cache the rewrite's packs | Leaves every other writer |
| Pin for the duration of one upload | Leaves the time before it, and that between two attempts |
| Pin while a rewrite is required | Chosen |

**Cost.** A guest's write can fail on a full disk while pinned files hold space, until that session's next save.

**Remains.** The pin starts when the host learns of the damage.

**Tests.** `only_intact_copy_of_a_template_stays_cached_until_its_rewrite_is_saved`, and the case
`data/rewrite_loses_only_cached_copy`, also with `--small-disk`.
