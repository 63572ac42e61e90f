# Confining QEMU without root

QEMU had all access of the agent's user ([the bug](bugs/qemu-reads-host-files.md)). The shipped unit gives the agent no
privilege, so the fix could not use one.

| Option | Result |
|---|---|
| A user for each VM, or `-chroot` | Needs root |
| User and mount namespaces | Many containers and some distributions deny them |
| Landlock, denying only the known secrets | The agent does not know them all, such as an SDK's credentials file |
| Landlock, allowing the files that an unconfined probe has mapped | Misses firmware, modules that load later and each script of a wrapper |
| Landlock, allowing the installation's usual directories | Chosen. The probe at the start shows what is missing, and a flag adds it. |

**Old kernels.** Landlock covers truncation from Linux 6.2, signals from 6.12, socket paths from 7.1, and modes and owners in
none. Debian 12 has 6.1. The ruleset therefore uses only the rights of 5.19, and a seccomp filter denies the rest on every
kernel. The tests on a new kernel thus run the rules that an old one gets. The filter lists denied calls: with a list of allowed
ones, another QEMU or C library could fail in the middle of a session, and lose its unsaved work.

**No Landlock.** The host refuses to start, and names the flag. A warning would leave the keys readable by default. The refusal
comes before the agent touches a VM, so a restart with the flag adopts them all.

**The FUSE mount.** The `landlock` crate calls `fstat` for each rule. A supervisor that is killed while it waits for its own FUSE
server cannot exit, so the rules for a VM's descriptors use the system call directly.

**`CAP_DAC_OVERRIDE`** stays, because root may run a QEMU from another user's home directory. Landlock and the filter ignore it.
