//! Signals for all processes of a command, which are the members of its session.

use std::collections::BTreeSet;
use std::{fs, io};

use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process_group};

/// Signals each process group of `session` once: the leader's with `leader_signal`, and the others,
/// which `timeout` and a shell's job control create, with `job_signal`.
pub(super) fn signal_session(
    session: Pid,
    leader_signal: Signal,
    job_signal: Option<Signal>,
) -> io::Result<()> {
    signal_group(session, leader_signal)?;
    let Some(job_signal) = job_signal else { return Ok(()) };
    let mut signaled_groups = BTreeSet::from([session.as_raw_pid()]);
    loop {
        let previous_count = signaled_groups.len();
        for entry in fs::read_dir("/proc")? {
            let path = entry?.path();
            let pid = path.file_name().and_then(|it| it.to_str()?.parse::<u32>().ok());
            // The read fails for a process that has ended.
            if let Some(status) = pid.and_then(|_| fs::read(path.join("stat")).ok())
                && let Some(group) = parse_group(&String::from_utf8_lossy(&status), session)
                && signaled_groups.insert(group.as_raw_pid())
            {
                signal_group(group, job_signal)?;
            }
        }
        // A process can create a group during a scan. One that survives its signal can do so forever.
        if signaled_groups.len() == previous_count || job_signal != Signal::KILL {
            return Ok(());
        }
    }
}

fn signal_group(group: Pid, signal: Signal) -> io::Result<()> {
    match kill_process_group(group, signal) {
        Err(Errno::SRCH) => Ok(()),
        result => Ok(result?),
    }
}

/// Returns the process group in the text of `/proc/PID/stat`, if the process belongs to `session`.
fn parse_group(status: &str, session: Pid) -> Option<Pid> {
    // The name is followed by the state, the parent, the group and the session.
    let mut ids = status.rsplit_once(") ")?.1.split(' ').skip(2).map(|it| it.parse().ok());
    let (group, member_session): (i32, i32) = (ids.next()??, ids.next()??);
    (member_session == session.as_raw_pid()).then(|| Pid::from_raw(group))?
}
