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
mod serial_port;

use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::ensure;
use rustix::process::{Pid, WaitOptions, getpid, wait};

const AGENT_RESTART_DELAY: Duration = Duration::from_millis(200);

fn main() -> anyhow::Result<()> {
    ensure!(getpid().is_init(), "this program runs only as process 1 of a guest");
    boot::prepare_system()?;
    std::thread::spawn(supervise_agent);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(channel::serve_host())
}

/// Restarts the agent whenever it exits, and reaps every other child.
fn supervise_agent() {
    loop {
        let agent = Command::new(boot::INSTALLED_AGENT_PATH)
            .env("PATH", "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin")
            .stdin(Stdio::null())
            .spawn();
        match agent.map(|child| Pid::from_child(&child)) {
            Ok(agent) => {
                while !matches!(wait(WaitOptions::empty()), Ok(Some((pid, _))) if pid == agent) {}
            }
            Err(error) => eprintln!("cannot start the guest agent: {error}"),
        }
        std::thread::sleep(AGENT_RESTART_DELAY);
    }
}
