//! Process 1 of a guest. It mounts the disk, keeps the guest agent running, reaps orphans and
//! serves the channel to the host. `templates/build-guest-programs` links it statically.

#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_macros,
    reason = "this program runs inside a real guest"
)]

mod agent_executable;
mod boot;
mod channel;
mod connections;
mod containers;
mod image;
mod kernel;
mod network;
mod process_ids;
mod serial_port;

use std::time::Duration;

use anyhow::ensure;
use rustix::process::{getpid, setpriority_process};
use sandplane_guest_init::Supervisor;

use crate::agent_executable::AgentExecutable;

const AGENT_RESTART_DELAY: Duration = Duration::from_millis(200);
/// The host takes a late handshake for starvation, and then resets the priorities of all processes.
const CHANNEL_NICE_VALUE: i32 = -20;

fn main() -> anyhow::Result<()> {
    ensure!(getpid().is_init(), "this program runs only as process 1 of a guest");
    boot::prepare_system()?;
    if let Err(error) = process_ids::raise_pid_limit() {
        eprintln!("cannot raise the limit on process ids: {error}");
    }
    let supervisor: &Supervisor = Box::leak(Box::new(Supervisor::new()?));
    let executable = AgentExecutable::open(boot::INSTALLED_AGENT_PATH.into())?;
    std::thread::Builder::new().spawn(move || supervise_agent(supervisor, &executable))?;
    // This applies to the calling thread only, so the agent and its commands do not inherit it.
    if let Err(error) = setpriority_process(None, CHANNEL_NICE_VALUE) {
        eprintln!("cannot raise the priority of the channel to the host: {error}");
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(channel::serve_host(supervisor))
}

/// Restarts the agent whenever it exits, and reaps every other child.
fn supervise_agent(supervisor: &Supervisor, executable: &AgentExecutable) {
    loop {
        let mut command = executable.create_command();
        command.env("PATH", "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin");
        if let Err(error) = supervisor.run_agent(command) {
            eprintln!("cannot run the guest agent: {error}");
        }
        std::thread::sleep(AGENT_RESTART_DELAY);
    }
}
