# The hard cases

## The question for separate machines

Do the changes to rolls, pins, the cache and slow machines shorten the slowest returns of 0cb8704b, on the same 16 hosts with 50 VMs each?
One machine cannot answer that: its hosts share cores, a disk and a page cache, and have no link to limit or cut. [`hard-cases.toml`](../workloads/fleet/hard-cases.toml) has the cases.
