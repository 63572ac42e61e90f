# The default capacity exceeded the machine

Found by a model that wrote none of the code, reading the documents.

**How it showed.** A host admitted 128 GiB of memory and 640 GiB of disk on any machine. Once the guests touch
their memory, the kernel kills VMs, with their unsaved writes. The admission was reproduced; the kill was not,
because it would hit other users of the test machine.

**Cause.** The defaults were `--max-vms` times the default size of a VM.

**Fix.** The memory limit follows from the RAM and the cgroup's limit, with the factors in docs/deploy.md. Swap does
not count. The factor for QEMU is from the design, not measured.

The first fix also limited the disk to the file system's size. That made hosts with small disks refuse sessions that they had
served well, two of the cases among them, and it prevented no loss: a full disk refuses or blocks a write. It was taken out.

**Cost.** A host that relied on sparse VMs admits fewer until its limits are set. `dev`, `bench`, `chaos` and the
tests put many hosts on one machine, so their launcher sets no limit but `max_vms`, and can still run out of memory.

**Tests.** `host_without_limits_admits_no_vm_that_exceeds_the_machine`, `defaults_fit_the_machine_and_flags_override_them`.
