//! The guest's init starts this program as root, without arguments.
//!
//! Usage: `sandplane-guest-agent [LISTEN_ADDRESS [ROOT_DIRECTORY]]`

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use sandplane_guest_agent::{AGENT_PORT, AgentListener, create_router, protect_from_oom_killer};
use sandplane_guest_init::{CommandStore, create_agent_socket};

const LISTEN_BACKLOG: u32 = 1024;
/// File calls need a thread of the blocking pool, and tokio panics if it has none and the guest is at
/// its limit on threads. The pool's threads therefore never exit.
const THREAD_IDLE_TIMEOUT: Duration = Duration::from_secs(u32::MAX as u64);

fn main() -> std::io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .thread_keep_alive(THREAD_IDLE_TIMEOUT)
        .build()?;
    // Process 1 restarts an agent that fails here, and keeps its commands.
    catch_unwind(AssertUnwindSafe(|| drop(runtime.spawn_blocking(|| ()))))
        .map_err(|_| std::io::Error::other("cannot create a thread for file calls"))?;
    runtime.block_on(serve_requests())
}

async fn serve_requests() -> std::io::Result<()> {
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
