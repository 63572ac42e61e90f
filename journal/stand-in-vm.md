# The stand-in VM

## Problem

The promises are about VMs that run, answer and hold bytes. If the simulated VM and the process
had separate logic, the simulator would check a model. So `guest` holds all of it, behind a storage
trait of three methods, and the drivers only deliver commands. The options below were compared by
reasoning; only the chosen design was built and measured.

## Captures

| Option | Why not, or why |
|---|---|
| Copy the dirty pages while frozen | The pause grows with the capture, and a full disk prevents an eviction. |
| Reflink the files | ext4 has no reflinks. |
| Redirect writes to an overlay, merge on release | The merge takes time and can fail after the writes were acknowledged. |
| Three slots per page and a bitmap | Atomic writes for free, but up to three times the space, and the files are no longer flat images. |
| **Copy a page aside before it is overwritten** | A capture costs one bitmap and no disk space. A failure hits a write that is not yet acknowledged. |

Only the VM knows which pages it has copied aside, so reads through the VM are always right, but
they fail when it crashes or is stopped. The VM therefore raises a counter in a shared page before
each write. The agent reads the passed descriptors itself and keeps the result if the counter has
not moved. That covers every eviction that is not interrupted by a resume.

## Atomic writes on a full disk

`fallocate` before the write does not reserve space on copy-on-write file systems, and does not
cover I/O errors. The guest reads the old bytes first and writes them back after a failure. If that
fails too, it keeps them in memory (see `bugs/failed-undo-blocks-vm.md`). Exiting instead would lose acknowledged writes.

## Finding VMs

The first plan was to find a VM by connecting to its abstract socket. That cannot list the VMs of an
erased directory, and a stopped VM cannot tell its size. The command line answers both, so `/proc`
is the authority and `process.json` is only evidence of an exit. An old copy of that record can
name a dead process of a VM that is alive, so `/proc` is searched before it is believed.

Open descriptors protect against `rm` and `mv`, but `cp` over the existing files writes into the
same inodes. Unlinked files would be immune, but an operator could not see what uses the disk. The
VM compares each file's length and modification time with those after its own last write, and
exits on a mismatch. The cost is that `touch` on those files also ends the VM. Checksums have
replaced this; see `page-checksums.md`.

## Restores go through the VM

The agent could `pwrite` restored pages itself and save a socket copy. A cancelled write on the
blocking pool could then land after the VM had started. In the command queue it cannot, and the
copy does not show in the figures below.

## Measurements

`cargo test --release -p sandplane-vm-process -- --ignored --nocapture measure_throughput`, three
runs. A 32-vCPU virtual machine, ext4, shared with compilers at a load average of 21 to 24, which
explains the spread. 1 GiB in batches of 4 MiB, four at a time; every page read is compared.

| Measure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Create, finish restore and run, p50 / p99 of 200 | 9.3 / 17.8 ms | 9.1 / 15.4 ms | 7.3 / 18.6 ms |
| Anonymous memory of an idle VM | 376 kB | 368 kB | 372 kB |
| Capture of 1 GiB | 0.55 ms | 0.64 ms | 0.45 ms |
| `read_pages`, unchanged VM (direct) | 7.29 GB/s | 3.90 GB/s | 3.11 GB/s |
| `read_pages`, changed VM (through the VM) | 1.77 GB/s | 1.23 GB/s | 1.37 GB/s |
| `write_pages` | 0.37 GB/s | 0.54 GB/s | 1.03 GB/s |
| Guest writes | 0.45 GB/s | 0.44 GB/s | 0.35 GB/s |
| Guest writes over captured pages | 0.15 GB/s | 0.22 GB/s | 0.21 GB/s |
| Plain `pwrite` to a new file, for comparison | 0.21 GB/s | 0.38 GB/s | 0.35 GB/s |

Writes were no slower than plain `pwrite` on this busy machine, so the file system was the limit.
On an idle one the VM's single thread, which receives and then writes, may be. The VM program here
is the test binary, not `sandplane`.
