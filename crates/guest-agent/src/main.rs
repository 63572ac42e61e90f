//! The guest's init starts this program as root.

use std::net::Ipv4Addr;

use axum::serve::ListenerExt;
use sandplane_guest_agent::{AGENT_PORT, create_router};
use tokio::net::TcpListener;

#[tokio::main(flavor = "current_thread")]
async fn main() -> std::io::Result<()> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, AGENT_PORT)).await?;
    // Without the option a response is only slower.
    let listener = listener.tap_io(|stream| drop(stream.set_nodelay(true)));
    axum::serve(listener, create_router("/etc".into())).await
}
