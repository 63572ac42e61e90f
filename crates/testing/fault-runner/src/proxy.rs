//! A TCP proxy that applies partitions to each direction of its connections.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use sandplane_local_cluster::PortReservation;
use sandplane_runtime_tokio::{bind_listener, run_blocking};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::{OnceCell, watch};
use tokio::task::JoinSet;

use crate::network::{CLIENTS, NetworkState, PartitionMode};

const BUFFER_BYTES: usize = 32 << 10;
const LISTEN_RETRY_DELAY: Duration = Duration::from_millis(10);

pub(crate) struct Proxy {
    pub(crate) port: PortReservation,
    /// `None` if the coordinators and the clients share this proxy.
    pub(crate) source: Option<String>,
    pub(crate) target: String,
    pub(crate) target_address: SocketAddr,
    pub(crate) state: watch::Receiver<NetworkState>,
}

impl Proxy {
    /// Listens whenever the target is running.
    pub(crate) async fn run(self) {
        let (proxy, mut connections) = (Arc::new(self), JoinSet::new());
        let is_stopped = |state: &NetworkState| state.stopped_nodes.contains(&proxy.target);
        loop {
            proxy.wait_for_state(|state| !is_stopped(state)).await;
            tokio::select! {
                () = proxy.wait_for_state(is_stopped) => {}
                Err(error) = proxy.accept_connections(&mut connections) => {
                    // A process between fork and exec can still hold the previous listener.
                    tracing::debug!(%error, target = proxy.target, "the proxy cannot listen");
                    tokio::time::sleep(LISTEN_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn wait_for_state(&self, condition: impl Fn(&NetworkState) -> bool) {
        if self.state.clone().wait_for(condition).await.is_err() {
            // The network was dropped, which also cancels this task.
            std::future::pending().await
        }
    }

    async fn accept_connections(self: &Arc<Self>, connections: &mut JoinSet<()>) -> io::Result<()> {
        let listener = bind_listener(self.port.address())?;
        loop {
            let (stream, peer_address) = listener.accept().await?;
            let source = OnceCell::new_with(self.source.clone());
            let connection = Connection { proxy: self.clone(), peer_address, source };
            // An error closes both sockets, which is how the nodes learn of it.
            connections.spawn(async move { drop(connection.forward_streams(stream).await) });
            while connections.try_join_next().is_some() {}
        }
    }
}

#[derive(Clone, Copy)]
enum Direction {
    Request,
    Reply,
}

struct Connection {
    proxy: Arc<Proxy>,
    peer_address: SocketAddr,
    source: OnceCell<String>,
}

impl Connection {
    async fn forward_streams(&self, mut source: TcpStream) -> io::Result<()> {
        let mut target = TcpStream::connect(self.proxy.target_address).await?;
        source.set_nodelay(true)?;
        target.set_nodelay(true)?;
        let (source_reader, source_writer) = source.split();
        let (target_reader, target_writer) = target.split();
        let requests = self.forward_bytes(source_reader, target_writer, Direction::Request);
        let replies = self.forward_bytes(target_reader, source_writer, Direction::Reply);
        tokio::try_join!(requests, replies).map(drop)
    }

    /// A partition also holds back the end of the stream, and a reset.
    async fn forward_bytes(
        &self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
        direction: Direction,
    ) -> io::Result<()> {
        let mut buffer = Vec::with_capacity(BUFFER_BYTES);
        loop {
            buffer.clear();
            let length = reader.read_buf(&mut buffer).await;
            self.apply_partitions(direction).await?;
            match length? {
                0 => return writer.shutdown().await,
                _ => writer.write_all(&buffer).await?,
            }
        }
    }

    /// Waits while a partition blocks `direction`, and fails if the bytes must not arrive.
    async fn apply_partitions(&self, direction: Direction) -> io::Result<()> {
        if self.proxy.state.borrow().partitions.is_empty() {
            return Ok(());
        }
        let (source, target) = (self.identify_source().await?, self.proxy.target.as_str());
        let find_mode = |state: &NetworkState| match direction {
            Direction::Request => state.find_mode(source, target),
            Direction::Reply => state.find_mode(target, source),
        };
        let mode = find_mode(&self.proxy.state.borrow());
        if matches!(mode, Some(PartitionMode::Delay | PartitionMode::Drop)) {
            self.proxy.wait_for_state(|state| find_mode(state).is_none()).await;
        }
        match mode {
            None | Some(PartitionMode::Delay) => Ok(()),
            Some(_) => Err(io::ErrorKind::ConnectionReset.into()),
        }
    }

    async fn identify_source(&self) -> io::Result<&str> {
        let identify = || {
            let pids = self.proxy.state.borrow().coordinator_pids.clone();
            let ports = (self.peer_address.port(), self.proxy.port.address().port());
            run_blocking(move || find_socket_owner(&pids, ports))
        };
        self.source.get_or_try_init(identify).await.map(String::as_str)
    }
}

/// Returns the node in `pids` that has a loopback socket with these local and remote ports, or
/// else [`CLIENTS`].
fn find_socket_owner(pids: &BTreeMap<String, u32>, ports: (u16, u16)) -> io::Result<String> {
    let (local_suffix, remote_suffix) = (format!(":{:04X}", ports.0), format!(":{:04X}", ports.1));
    let socket_name = fs::read_to_string("/proc/net/tcp")?.lines().find_map(|line| {
        let mut fields = line.split_whitespace().skip(1);
        let is_match =
            fields.next()?.ends_with(&local_suffix) && fields.next()?.ends_with(&remote_suffix);
        Some(format!("socket:[{}]", is_match.then(|| fields.nth(6))??))
    });
    let has_socket = |pid: &u32| {
        // A process can exit, and a descriptor can close, at any time.
        let entries = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        let mut links = entries.filter_map(|entry| fs::read_link(entry.path()).ok());
        socket_name.as_ref().is_some_and(|name| links.any(|link| link.as_os_str() == &**name))
    };
    Ok(pids.iter().find(|(_, pid)| has_socket(pid)).map_or(CLIENTS, |(id, _)| id).to_owned())
}
