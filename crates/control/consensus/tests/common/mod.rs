//! Three replicas in one process, on real sockets and disks.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sandplane_consensus::{Replica, ReplicaConfig, StateMachine, Tuning};
use sandplane_lifecycle::{LogIndex, Term};
use sandplane_runtime::{Runtime, Task};
use sandplane_runtime_tokio::{DirectoryDisk, bind_listener, serve};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Table(pub(crate) imbl::OrdMap<u64, Bytes>);

impl StateMachine for Table {
    type Command = (u64, Bytes);
    type Output = ();
    type Effect = ();

    fn apply(&mut self, _: Term, _: LogIndex, (key, value): (u64, Bytes)) -> ((), ()) {
        self.0.insert(key, value);
        ((), ())
    }
}

/// Binds three loopback ports, and returns each with the configuration of its replica.
pub(crate) fn bind_members(tuning: &Tuning) -> Vec<(ReplicaConfig, TcpListener)> {
    let listeners = [(); 3].map(|()| bind_listener(([127, 0, 0, 1], 0).into()).unwrap());
    let urls = listeners.iter().map(|it| format!("http://{}", it.local_addr().unwrap()));
    let config = ReplicaConfig {
        tuning: tuning.clone(),
        ..ReplicaConfig::new(0, (0..).zip(urls).collect(), "node-token-for-tests".parse().unwrap())
    };
    (0..).map(|id| ReplicaConfig { id, ..config.clone() }).zip(listeners).collect()
}

/// Starts a replica in `directory`, and a server that runs until the task is dropped.
pub(crate) async fn start_member(
    runtime: &Runtime,
    directory: &Path,
    (config, listener): (ReplicaConfig, TcpListener),
) -> (Replica<Table>, Task<()>) {
    let disk = Arc::new(DirectoryDisk::open(directory).unwrap());
    let replica = Replica::start(config, runtime.clone(), disk, Box::new(drop)).await.unwrap();
    let server = runtime.spawn(serve(listener, replica.router(), std::future::pending()));
    (replica, server)
}

pub(crate) async fn wait_until_ready(runtime: &Runtime, replica: &Replica<Table>) {
    let poll = async {
        while !replica.is_ready() {
            runtime.sleep(Duration::from_millis(5)).await;
        }
    };
    runtime.timeout(Duration::from_secs(120), poll).await.unwrap();
}
