//! Confines QEMU from its `exec` on, so that code that escapes from a guest reaches only its own VM.
//!
//! Landlock limits the files that QEMU opens, and denies it the memory and the descriptors of other
//! processes. A seccomp filter denies what Landlock does not cover in every kernel. Neither needs a
//! privilege.

mod files;
mod system_calls;

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

use self::system_calls::SystemCallFilter;
use crate::arguments::MachineConfig;

/// The rules for one QEMU process.
pub(crate) struct Confinement {
    ruleset: OwnedFd,
    filter: SystemCallFilter,
}

impl Confinement {
    /// Fails if the kernel has no Landlock.
    pub(crate) fn create(config: &MachineConfig<'_>) -> io::Result<Self> {
        let ruleset = files::create_ruleset(config)?;
        Ok(Self { ruleset, filter: SystemCallFilter::create().map_err(io::Error::other)? })
    }

    /// Confines the calling process, and marks all but its standard descriptors close-on-exec. It
    /// does not allocate, so it may be called between `fork` and `exec`.
    pub(crate) fn restrict_current_process(&mut self) -> io::Result<()> {
        // Root keeps the use of a QEMU in another user's directory. Landlock still applies.
        let mut sets = capabilities(None)?;
        for set in [&mut sets.effective, &mut sets.permitted, &mut sets.inheritable] {
            *set &= CapabilitySet::DAC_OVERRIDE;
        }
        set_capabilities(None, sets)?;
        // This also sets `no_new_privs`, which Landlock requires, and with which root regains no
        // capability in `exec`.
        self.filter.install()?;
        // SAFETY: neither call takes a pointer or closes a descriptor.
        let has_failed = unsafe {
            libc::syscall(libc::SYS_landlock_restrict_self, self.ruleset.as_raw_fd(), 0) != 0
                || libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) != 0
        };
        if has_failed { Err(io::Error::last_os_error()) } else { Ok(()) }
    }
}
