# A resume's last placement stays on a full disk after a store fault

Found by a model that wrote none of the code, testing the [placement of retries](retries-repeat-failed-unhealthy-host.md).

**How it showed.** A store outage ended 95 s into a resume, after three hosts had failed it. The session started on the fourth, which
had 6 MiB available, and a read of 16 MiB had no answer in 20 s. cf048861 does the same. With four healthy hosts and corrupt reads that
end during a second resume (`--retry`), cf048861 chooses a healthy host, and 6bef542a the full one.

**Cause.** `choose_next_host` gives the fourth placement to a host that has not failed, whatever its health. Its lazy restore
completes although the disk has no room for the pages, and `move_restore` does not return it to a failed host.

**Fix.** A host refuses a lazy restore if its available space is less than the snapshot's own pages. A refusal uses no placement, and
the request may then return to the hosts that have failed it.

**Test.** The case `data/last_placement_stays_on_full_disk`, and `crates/core/lifecycle/tests/machines/placement.rs`.
