//! Starting and signalling node processes.

use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};

use crate::error::describe_io_error;
use crate::{ClusterError, NodeDescription};

const LOG_TAIL_LINES: usize = 10;

/// Runs the node's `argv`. The kernel kills the process when the calling thread ends.
pub(crate) fn spawn_node(node: &NodeDescription) -> Result<Child, ClusterError> {
    let log = OpenOptions::new().create(true).append(true).open(&node.log_file);
    let log = log.map_err(describe_io_error("open", node.log_file.display()))?;
    let mut command = Command::new(&node.argv[0]);
    command.args(&node.argv[1..]).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
    // Ctrl-C must reach only the launcher, which still needs the nodes to save the sessions.
    command.process_group(0);
    // SAFETY: the closure makes one async-signal-safe system call and does not allocate.
    unsafe {
        command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?));
    }
    command.spawn().map_err(describe_io_error("run", &node.argv[0]))
}

pub(crate) fn send_signal(pid: u32, signal: Signal) -> io::Result<()> {
    let pid = i32::try_from(pid).ok().and_then(Pid::from_raw).ok_or(io::ErrorKind::InvalidInput)?;
    Ok(kill_process(pid, signal)?)
}

pub(crate) fn create_exit_error(node: &NodeDescription, status: ExitStatus) -> ClusterError {
    let log = fs::read_to_string(&node.log_file).unwrap_or_else(|error| error.to_string());
    let lines: Vec<_> = log.lines().collect();
    ClusterError::NodeExited {
        id: node.id.clone(),
        status,
        log_file: node.log_file.clone(),
        log_tail: lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n"),
    }
}
