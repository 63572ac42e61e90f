//! Leaves a gateway its memory, its open descriptors and new IPv4 sockets. It can open no file, start no
//! program, signal no process and reach no Unix socket.

use std::collections::BTreeMap;
use std::io;

use rustix::process::setpriority_process;
use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities};
use seccompiler::{
    BackendError, BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition,
    SeccompFilter, SeccompRule, apply_filter,
};

/// Restores get the processor before a guest's traffic does.
const NICE_VALUE: i32 = 5;

#[rustfmt::skip]
const ALLOWED_CALLS: &[libc::c_long] = {
    use libc::*;
    &[
        SYS_read, SYS_write, SYS_close, SYS_recvfrom, SYS_sendto,
        SYS_connect, SYS_shutdown, SYS_getpeername, SYS_getsockopt, SYS_setsockopt,
        SYS_epoll_ctl, SYS_epoll_pwait, SYS_epoll_pwait2,
        #[cfg(target_arch = "x86_64")] SYS_epoll_wait,
        SYS_brk, SYS_mmap, SYS_mremap, SYS_munmap, SYS_mprotect, SYS_madvise,
        SYS_clock_gettime, SYS_futex, SYS_getrandom, SYS_sched_yield,
        SYS_rt_sigreturn, SYS_rt_sigprocmask, SYS_sigaltstack, SYS_restart_syscall,
        SYS_exit, SYS_exit_group,
    ]
};
/// Calls that are allowed if the argument with an index has a value.
const CONDITIONAL_CALLS: [(libc::c_long, u8, u64); 3] = [
    (libc::SYS_socket, 0, libc::AF_INET as u64),
    (libc::SYS_ioctl, 1, libc::TIOCOUTQ as _),
    // A debug build checks each descriptor that it closes.
    (libc::SYS_fcntl, 1, libc::F_GETFD as u64),
];

fn create_filter() -> Result<BpfProgram, BackendError> {
    let mut rules = BTreeMap::from_iter(ALLOWED_CALLS.iter().map(|&call| (call, Vec::new())));
    for (call, index, value) in CONDITIONAL_CALLS {
        let condition =
            SeccompCondition::new(index, SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, value)?;
        rules.insert(call, vec![SeccompRule::new(vec![condition])?]);
    }
    let (denial, architecture) =
        (SeccompAction::Errno(libc::EPERM as u32), std::env::consts::ARCH.try_into()?);
    SeccompFilter::new(rules, denial, SeccompAction::Allow, architecture)?.try_into()
}

pub(super) fn restrict_current_thread() -> io::Result<()> {
    // This fails if the priority is already lower.
    setpriority_process(None, NICE_VALUE).ok();
    let empty = CapabilitySet::empty();
    set_capabilities(
        None,
        CapabilitySets { effective: empty, permitted: empty, inheritable: empty },
    )?;
    apply_filter(&create_filter().map_err(io::Error::other)?).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;
    use rustix::net::{AddressFamily, SocketType, socket};
    use rustix::process::{getpid, test_kill_process};

    use super::*;

    #[test]
    fn confined_thread_opens_only_ipv4_sockets() {
        let (own_pid, own_executable) = (getpid(), std::env::current_exe().unwrap());
        let run_confined = || {
            restrict_current_thread().unwrap();
            let create_socket = |family| socket(family, SocketType::STREAM, None).map(drop);
            assert_eq!(create_socket(AddressFamily::INET), Ok(()));
            assert_eq!(create_socket(AddressFamily::UNIX), Err(Errno::PERM));
            assert_eq!(test_kill_process(own_pid), Err(Errno::PERM));
            let error = std::fs::File::open(&own_executable).unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::PermissionDenied);
        };
        std::thread::scope(|scope| scope.spawn(run_confined).join().unwrap());
    }
}
