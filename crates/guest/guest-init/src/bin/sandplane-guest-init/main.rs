//! Process 1 of a guest. It mounts the disk, keeps the guest agent running, reaps orphans and
//! serves the channel to the host. `templates/build-guest-programs` links it statically.

#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_macros,
    reason = "this program runs inside a real guest"
)]

mod boot;
mod channel;
mod kernel;
mod process_ids;
mod serial_port;

use std::process::Command;
use std::time::Duration;

use anyhow::ensure;
use rustix::process::getpid;
use sandplane_guest_init::Supervisor;

const AGENT_RESTART_DELAY: Duration = Duration::from_millis(200);

fn main() -> anyhow::Result<()> {
    ensure!(getpid().is_init(), "this program runs only as process 1 of a guest");
    boot::prepare_system()?;
    if let Err(error) = process_ids::raise_pid_limit() {
        eprintln!("cannot raise the limit on process ids: {error}");
    }
    let supervisor = Supervisor::new()?;
    std::thread::spawn(move || supervise_agent(&supervisor));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(channel::serve_host())
}

/// Restarts the agent whenever it exits, and reaps every other child.
fn supervise_agent(supervisor: &Supervisor) {
    loop {
        let mut command = Command::new(boot::INSTALLED_AGENT_PATH);
        command.env("PATH", "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin");
        if let Err(error) = supervisor.run_agent(command) {
            eprintln!("cannot run the guest agent: {error}");
        }
        std::thread::sleep(AGENT_RESTART_DELAY);
    }
}
