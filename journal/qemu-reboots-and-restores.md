# Reboots, CPU models and complete restores in QEMU

## Problem

- A guest's reboot, power-off or panic ended the VM. Its synced files were lost with it, on a healthy host.
- QEMU loaded its state in the first run, after the activation. A load that failed cost a rollback.
- The CPU was a setting of the host, and the default lacked x86-64-v2, so NumPy died of SIGILL.

All three need a supervisor that can replace its QEMU.

## Where the boot files live

| Option | Outcome |
|---|---|
| Files on each host | Not built: a session could not boot on every host |
| In the device state | Not built: 19 MiB in every manifest, read by every resume |
| Separate store objects | Not built: collection, verification, backups and the cache would each need a new kind of object |
| A boot sector, and QEMU's own reset | Not built: needs a 16-bit loader, and root in the guest could overwrite it |
| The end of the disk, hidden from the guest | Chosen. They are template pages that never change. The device state gains one line with their layout and the command line. |

The cost is 19 MiB of each disk, which an eager restore loads too. QEMU starts before the layout is known, so
`blockdev-reopen` shortens the disk afterwards.

A booting guest is saved without a migration stream, and boots again after a restore. The firmware reads the
kernel from QEMU, which does not migrate it. No request reaches a guest before its handshake, so nothing
observable is lost. Three failed boots in a row end the VM, because a destroyed file system would loop forever.

Time from a reboot to the next answer. One sample each, development build, load average about 100 on 32 vCPUs:

| Memory | Eager | Lazy |
|---|---|---|
| 512 MiB | 3.9 s | 9.3 s |
| 2 GiB, two CPUs | 5.6 s | 33.0 s |

The likely cause of the lazy figures is `init_on_free`, with which the kernel zeroes all memory, one FUSE fault
for each page. That was not isolated or tuned.

## Loading before the activation

The load was late so that a restore could start over, which an agent does after its restart. A loaded QEMU and
its FUSE page cache hold pages of the earlier attempt. Invalidating them would have to wait for a process that
can be blocked on a missing page. Instead each attempt has its own mount and QEMU, and the earlier mount fails
all reads and writes.

## CPUs

Placement is replayed from the log, so the rule for existing platforms cannot change. Hosts now register a
platform that ends in `_anycpu`, which no earlier agent sent, and only that matches more than itself.

The default is `qemu64` with four more features. `Nehalem` also passes `enforce` under emulation, but names
Intel as the vendor, for which Linux enables page table isolation; that cost was not measured. `SandyBridge` and
`Haswell-v4` fail `enforce` in QEMU 7.2.

Wrong guess: that the CPU was all that NumPy lacked. Its wheel also needs `libstdc++6`, which the Debian recipe
now installs. NumPy 2.4.6 then imports and multiplies matrices.

## Smaller decisions

| Problem | Chosen | Not chosen |
|---|---|---|
| The flush ran `sync FILE`, which uutils implements without waiting for FUSE | `fsync` in a child that runs the supervisor's executable | A thread, which could keep a killed supervisor from exiting |
| Consecutive captures starved the guest: it executed 0.13 to 0.16 s in all, across 21 captures and a request | A capture waits until a running guest has executed for 100 ms | A request before each capture, which hid it in the tests |
| The dirty page count omitted what QEMU had not flushed | Unknown unless the guest has not executed since a capture | A lower bound, on which a drain would skip its pre-copy |
| Running VMs of the first release | Adopted; the control protocol only gains variants | Refusing to start, which was built first. It strands unsaved work, because the old release cannot read the upgraded log and so cannot drain. |
| QEMU's `stop` waits for a disk request on an unreadable page, so no freeze or capture ended | The request fails after 1 s. With `rerror=stop` and `werror=stop` QEMU saves it and retries it, and the guest sees no error. | Failing it without a stop, which would pause the whole guest for one blocked process |
| The same wait for a memory page | It remains, and the VM is kept | A failed read kills QEMU, and zeros are wrong data. Saving only the disk discards memory that is intact once the object is put back. |
