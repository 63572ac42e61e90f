//! The seccomp filter: no new socket, no effect on another process, no change of a file's metadata.
//!
//! It lists what is denied, because a call that another release of QEMU needs must not end a guest.
//! QEMU's own filter adds to it, and denies the x32 numbers of these calls.

use std::collections::BTreeMap;
use std::io;

use libc::c_long;
use seccompiler::{
    BackendError, BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition,
    SeccompFilter, SeccompRule, apply_filter,
};

/// Stands for QEMU's process id, which is unknown until `fork`. No other operand has this value.
const PID_PLACEHOLDER: u32 = 0x7fff_fff0;
/// Numbers and commands that `libc` lacks. They are equal on all architectures that seccompiler has.
const SYS_FCHMODAT2: c_long = 452;
const SYS_SETXATTRAT: c_long = 463;
const SYS_REMOVEXATTRAT: c_long = 466;
const SYS_FILE_SETATTR: c_long = 469;
const F_SETOWN_EX: u32 = 15;
const FIOSETOWN: u32 = 0x8901;
const SIOCSPGRP: u32 = 0x8902;

#[rustfmt::skip]
const DENIED_CALLS: &[c_long] = {
    use libc::*;
    &[
        // A ring would make calls that this filter does not see.
        SYS_socket, SYS_socketpair, SYS_io_uring_setup,
        SYS_tkill, SYS_pidfd_open, SYS_pidfd_send_signal, SYS_setpriority, SYS_ioprio_set,
        SYS_perf_event_open, SYS_bpf, SYS_unshare, SYS_setns,
        SYS_add_key, SYS_request_key, SYS_keyctl,
        SYS_shmget, SYS_shmat, SYS_shmctl, SYS_msgget, SYS_msgsnd, SYS_msgrcv, SYS_msgctl,
        SYS_semget, SYS_semop, SYS_semtimedop, SYS_semctl,
        // `openat2` keeps `O_TRUNC` where this filter cannot read it.
        SYS_truncate, SYS_openat2, SYS_utimensat,
        SYS_fchmod, SYS_fchmodat, SYS_FCHMODAT2, SYS_fchown, SYS_fchownat, SYS_FILE_SETATTR,
        SYS_setxattr, SYS_lsetxattr, SYS_fsetxattr, SYS_SETXATTRAT,
        SYS_removexattr, SYS_lremovexattr, SYS_fremovexattr, SYS_REMOVEXATTRAT,
        #[cfg(target_arch = "x86_64")] SYS_chmod,
        #[cfg(target_arch = "x86_64")] SYS_chown,
        #[cfg(target_arch = "x86_64")] SYS_lchown,
        #[cfg(target_arch = "x86_64")] SYS_utime,
        #[cfg(target_arch = "x86_64")] SYS_utimes,
        #[cfg(target_arch = "x86_64")] SYS_futimesat,
    ]
};
/// Their first argument must be QEMU's process id.
const SIGNAL_CALLS: [c_long; 4] =
    [libc::SYS_kill, libc::SYS_tgkill, libc::SYS_rt_sigqueueinfo, libc::SYS_rt_tgsigqueueinfo];
/// Their first argument must be 0, which names the caller.
const RESOURCE_CALLS: [c_long; 5] = [
    libc::SYS_prlimit64,
    libc::SYS_sched_setaffinity,
    libc::SYS_sched_setattr,
    libc::SYS_sched_setparam,
    libc::SYS_sched_setscheduler,
];
/// Calls and commands that direct a descriptor's signals at a process.
const OWNER_COMMANDS: [(c_long, u32); 4] = [
    (libc::SYS_fcntl, libc::F_SETOWN as u32),
    (libc::SYS_fcntl, F_SETOWN_EX),
    (libc::SYS_ioctl, FIOSETOWN),
    (libc::SYS_ioctl, SIOCSPGRP),
];
/// Each call with the index of its flags. Landlock lets `O_TRUNC` empty a file that is only readable.
const OPEN_CALLS: &[(c_long, u8)] = &[
    (libc::SYS_openat, 2),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_open, 1),
];

pub(super) struct SystemCallFilter(BpfProgram);

impl SystemCallFilter {
    pub(super) fn create() -> Result<Self, BackendError> {
        let mut rules = BTreeMap::from_iter(DENIED_CALLS.iter().map(|&call| (call, Vec::new())));
        let mut deny_if = |call, argument_index, operator, value: u32| {
            let length = SeccompCmpArgLen::Dword;
            let condition = SeccompCondition::new(argument_index, length, operator, value.into())?;
            SeccompRule::new(vec![condition]).map(|rule| rules.entry(call).or_default().push(rule))
        };
        for call in SIGNAL_CALLS {
            deny_if(call, 0, SeccompCmpOp::Ne, PID_PLACEHOLDER)?;
        }
        for call in RESOURCE_CALLS {
            deny_if(call, 0, SeccompCmpOp::Ne, 0)?;
        }
        for (call, command) in OWNER_COMMANDS {
            deny_if(call, 1, SeccompCmpOp::Eq, command)?;
        }
        for &(call, flags_index) in OPEN_CALLS {
            let mask = (libc::O_TRUNC | libc::O_ACCMODE) as u64;
            for access_mode in [libc::O_RDONLY, libc::O_ACCMODE] {
                let flags = (libc::O_TRUNC | access_mode) as u32;
                deny_if(call, flags_index, SeccompCmpOp::MaskedEq(mask), flags)?;
            }
        }
        let denial = SeccompAction::Errno(libc::EPERM as u32);
        let architecture = std::env::consts::ARCH.try_into()?;
        SeccompFilter::new(rules, SeccompAction::Allow, denial, architecture)?.try_into().map(Self)
    }

    /// Applies the filter to the calling process. Does not allocate.
    pub(super) fn install(&mut self) -> io::Result<()> {
        for instruction in self.0.iter_mut().filter(|it| it.k == PID_PLACEHOLDER) {
            instruction.k = std::process::id();
        }
        apply_filter(&self.0).map_err(|_| io::Error::last_os_error())
    }
}
