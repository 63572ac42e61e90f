//! The guest's init starts this program as root, without arguments.
//!
//! Usage: `sandplane-guest-agent [LISTEN_ADDRESS [ROOT_DIRECTORY]]`

use std::path::Path;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use sandplane_guest_agent::{AGENT_PORT, AgentListener, create_router, protect_from_oom_killer};
use sandplane_guest_init::{CommandStore, create_agent_socket};

const LISTEN_BACKLOG: u32 = 1024;

#[tokio::main(flavor = "current_thread")]
async fn main() -> std::io::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let address = arguments.next().unwrap_or_else(|| format!("127.0.0.1:{AGENT_PORT}"));
    let root = arguments.next().unwrap_or_else(|| "/".into());
    protect_from_oom_killer();
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;
    let router = create_router(Path::new(&root), CommandStore::from_stdin()?)?;
    let socket = create_agent_socket()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address.parse().map_err(std::io::Error::other)?)?;
    let listener = socket.listen(LISTEN_BACKLOG)?;
    println!("the guest agent listens on {}", listener.local_addr()?);
    AgentListener(listener).serve_router(router).await
}
