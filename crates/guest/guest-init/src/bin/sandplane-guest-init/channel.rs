//! The guest's half of the channel that the crate root describes.

use std::fs::File;
use std::future::poll_fn;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use rustix::net::sockopt::set_socket_linger;
use rustix::time::{ClockId, clock_settime};
use sandplane_guest_init::{
    CONTROL_PORT_NAME, DATA_PORT_NAME, HostMessage, NetworkConfig, Nonce, PORT_WRITE_BYTES,
    Supervisor, create_agent_socket, create_connection, relay_stream, skip_past_nonce,
};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, BufWriter};
use tokio::net::TcpSocket;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::connections::abort_external_connections;
use crate::image::replace_file;
use crate::kernel::reseed_random_generator;
use crate::network::configure_interface;
use crate::process_ids::move_next_pid;
use crate::serial_port::SerialPort;

const AGENT_ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 49983);
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// A stream waits this many times for an agent that is starting.
const MAX_CONNECT_ATTEMPTS: u32 = 2400;
/// Linux doubles it. It lets this process and the agent alternate less often during a transfer.
const LARGE_SOCKET_BUFFER_BYTES: u32 = 192 << 10;
/// Bounds the memory of all streams: further ones keep the buffers of `create_agent_socket`.
static LARGE_BUFFER_PERMITS: Semaphore = Semaphore::const_new(8);

pub(crate) async fn serve_host(supervisor: &Supervisor) -> anyhow::Result<()> {
    let mut control_port = BufReader::new(SerialPort::open(CONTROL_PORT_NAME)?);
    let data_port = SerialPort::open(DATA_PORT_NAME)?;
    let random_device = File::open("/dev/urandom")?;
    let mut connection = JoinSet::new();
    let mut network_config = None;
    loop {
        let mut line = Vec::new();
        // The port reads as empty until its driver has learnt that the host is connected.
        // No error may end this loop, because the kernel panics when process 1 exits.
        if !matches!(control_port.read_until(b'\n', &mut line).await, Ok(1..)) {
            tokio::time::sleep(RETRY_DELAY).await;
        }
        let Ok(message) = serde_json::from_slice::<HostMessage>(&line) else { continue };
        if let Err(error) = set_clock(message.wall_time) {
            eprintln!("cannot set the clock to {:?}: {error}", message.wall_time);
        }
        if let Some(config) = message.network
            && let Err(error) = attach_gateway(config, &mut network_config)
        {
            eprintln!("cannot configure the network: {error}");
        }
        if let Some(handshake) = message.handshake {
            if let Err(error) = reseed_random_generator(&random_device, handshake.entropy) {
                eprintln!("cannot reseed the random generator: {error}");
            }
            if let Err(error) = move_next_pid(u128::from_ne_bytes(handshake.nonce)) {
                eprintln!("cannot move the next process id: {error}");
            }
            connection.shutdown().await;
            if handshake.is_restored {
                supervisor.announce_restore();
            }
            connection.spawn(serve_connection(data_port.clone(), handshake.nonce));
        }
    }
}

/// Keeps what root has changed since `applied_config` was applied, unless `config` is another.
fn attach_gateway(
    config: NetworkConfig,
    applied_config: &mut Option<NetworkConfig>,
) -> io::Result<()> {
    let abort_result = abort_external_connections(config.address);
    if *applied_config != Some(config) {
        configure_interface(config)?;
        let text = format!("nameserver {}\noptions edns0\n", config.gateway);
        replace_file("/etc/resolv.conf".as_ref(), text.as_bytes())?;
        *applied_config = Some(config);
    }
    abort_result
}

fn set_clock(wall_time: Duration) -> anyhow::Result<()> {
    Ok(clock_settime(ClockId::Realtime, wall_time.try_into()?)?)
}

async fn serve_connection(port: SerialPort, nonce: Nonce) -> anyhow::Result<()> {
    let mut port = BufReader::new(port);
    port.write_all(&nonce).await?;
    skip_past_nonce(&mut port, nonce).await?;
    // `yamux` writes the header and the body of a frame separately.
    let port = BufWriter::with_capacity(PORT_WRITE_BYTES, port);
    let mut connection = create_connection(port, yamux::Mode::Server);
    let mut streams = JoinSet::new();
    while let Some(stream) = poll_fn(|context| connection.poll_next_inbound(context)).await {
        streams.spawn(forward_stream(stream?));
        while streams.try_join_next().is_some() {}
    }
    Ok(())
}

fn create_stream_socket(has_large_buffers: bool) -> io::Result<TcpSocket> {
    let socket = create_agent_socket()?;
    if has_large_buffers {
        socket.set_send_buffer_size(LARGE_SOCKET_BUFFER_BYTES)?;
        socket.set_recv_buffer_size(LARGE_SOCKET_BUFFER_BYTES)?;
    }
    Ok(socket)
}

async fn forward_stream(stream: yamux::Stream) -> io::Result<()> {
    let permit = LARGE_BUFFER_PERMITS.try_acquire();
    let mut attempt_count = 1;
    let mut agent = loop {
        match create_stream_socket(permit.is_ok())?.connect(AGENT_ADDRESS).await {
            Err(_) if attempt_count < MAX_CONNECT_ATTEMPTS => tokio::time::sleep(RETRY_DELAY).await,
            result => break result?,
        }
        attempt_count += 1;
    };
    agent.set_nodelay(true)?;
    // The next handshake cancels this task. The connection is then reset, which makes the agent drop
    // a request that it has not read.
    agent.set_zero_linger()?;
    relay_stream(stream, &mut agent).await?;
    Ok(set_socket_linger(&agent, None)?)
}
