//! The guest's init starts this program as root, without arguments.
//!
//! Usage: `sandplane-guest-agent [LISTEN_ADDRESS [ROOT_DIRECTORY]]`

use std::path::Path;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use sandplane_guest_agent::{AGENT_PORT, AgentListener, create_router, protect_from_oom_killer};
use sandplane_guest_init::CommandStore;
use tokio::net::TcpListener;

#[tokio::main(flavor = "current_thread")]
async fn main() -> std::io::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let address = arguments.next().unwrap_or_else(|| format!("127.0.0.1:{AGENT_PORT}"));
    let root = arguments.next().unwrap_or_else(|| "/".into());
    protect_from_oom_killer();
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;
    let router = create_router(Path::new(&root), CommandStore::from_stdin()?)?;
    let listener = TcpListener::bind(address).await?;
    println!("the guest agent listens on {}", listener.local_addr()?);
    axum::serve(AgentListener(listener), router).await
}
