# QEMU can read the bucket's key, the host's token and other VMs' files

**Found by:** A model that wrote none of the code, comparing the documents with their promises.

**Symptom:** A wrapper in QEMU's place read all three. Code that escaped from a guest would have had the same access.

**Cause:** QEMU ran as the agent's user, with its capabilities and under only its own seccomp filter.

**Fix:** Between `fork` and `exec` the child drops its capabilities, installs a seccomp filter and enters a Landlock domain.
It inherits its VM's descriptors, because the domain denies the parent's `/proc` entry.
[The design](../qemu-confinement.md) has the options. A host without Landlock refuses to start until it gets
`--qemu-confinement off`, and a QEMU with files in unusual places needs `--qemu-readable-path`. A VM that an earlier
release started stays unconfined until its eviction.

**Test:** `qemu_reads_no_file_of_its_host`, its control `unconfined_qemu_reads_the_files_of_its_host`,
`qemu_of_a_build_gets_no_other_file_and_the_error_names_the_flag` and the case `qemu/process_reads_host_files`. They only
read files that they have created. No test sends a signal, opens a socket or changes a file from inside the confinement,
and nothing ran on Linux 6.1, on a kernel without Landlock or under KVM.
