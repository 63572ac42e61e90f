# Measuring unsaved work

## Problem

Only a guest request marked a VM as unsaved. A detached loop that synced a line every 2 s got one
checkpoint in 22 minutes, `unsaved_age_seconds` read 0 throughout, and 15 of 623 lines survived a crash.

## Options

| Option | Result |
|---|---|
| Checkpoint every running VM in each interval | No polling, but a manifest and a commit for each clean VM, and a metric that never reads 0 |
| The driver signals the first dirty page | QEMU cannot |
| Count at each wake of the VM's task | Every 100 ms with the shortest idle delay |
| Count every quarter of the interval, and at least every 60 s | Chosen. By default that is 667 measurements a second for 40,000 VMs, fewer than one for each host. |

A count does not say when a page was written, so the interval runs from the last time at which the VM
was known to be clean. That time is never before the last capture, which limits a guest that writes
constantly to one upload in each interval. The idle delay still needs a request; otherwise such a guest
would upload every 30 s.

## Result

With a QEMU guest, an interval of 3 s and a host crash after 40 s without requests, 3 s of synced work
were lost (one run).
