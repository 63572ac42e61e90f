use std::io;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use super::*;

/// A connection from node `a` to node `b`.
struct Fixture {
    network: Network,
    proxy_address: SocketAddr,
    source: TcpStream,
    target: TcpStream,
}

impl Fixture {
    async fn connect(source_id: Option<&str>) -> Self {
        let (network, listener) = (Network::default(), TcpListener::bind("127.0.0.1:0").await);
        let listener = listener.unwrap();
        let proxy_address =
            network.create_proxy(source_id, "b", listener.local_addr().unwrap()).unwrap();
        tokio::task::yield_now().await;
        let source = TcpStream::connect(proxy_address).await.unwrap();
        Self { network, proxy_address, source, target: listener.accept().await.unwrap().0 }
    }

    fn block_bytes(&self, sender: &str, receiver: &str, mode: PartitionMode) -> Partition {
        let (senders, receivers) = (vec![sender.to_owned()], vec![receiver.to_owned()]);
        let partition = Partition { senders, receivers, is_two_way: false, mode };
        self.network.add_partition(partition.clone());
        partition
    }
}

async fn assert_silent(stream: &mut TcpStream) {
    assert!(timeout(Duration::from_millis(300), stream.read_u8()).await.is_err());
}

#[tokio::test]
async fn a_one_way_partition_delivers_the_request_and_drops_the_reply() {
    let mut fixture = Fixture::connect(Some("a")).await;
    let partition = fixture.block_bytes("b", "a", PartitionMode::Drop);
    fixture.source.write_u8(1).await.unwrap();
    assert_eq!(fixture.target.read_u8().await.unwrap(), 1);
    fixture.target.write_u8(2).await.unwrap();
    assert_silent(&mut fixture.source).await;
    fixture.network.remove_partition(&partition);
    assert!(fixture.source.read_u8().await.is_err());
}

#[tokio::test]
async fn a_delayed_request_arrives_after_its_sender_has_closed() {
    let mut fixture = Fixture::connect(Some("a")).await;
    let partition = fixture.block_bytes("a", "b", PartitionMode::Delay);
    fixture.source.write_u8(1).await.unwrap();
    drop(fixture.source);
    assert_silent(&mut fixture.target).await;
    fixture.network.remove_partition(&partition);
    assert_eq!(fixture.target.read_u8().await.unwrap(), 1);
}

#[tokio::test]
async fn a_shared_proxy_identifies_the_source_by_its_process() {
    for (pid, is_blocked) in [(std::process::id(), true), (u32::MAX, false)] {
        let mut fixture = Fixture::connect(None).await;
        fixture.network.update_state(|state| state.coordinator_pids = [("a".into(), pid)].into());
        fixture.block_bytes("a", "b", PartitionMode::Reset);
        fixture.source.write_u8(1).await.unwrap();
        assert_eq!(fixture.target.read_u8().await.is_err(), is_blocked);
    }
}

#[tokio::test]
async fn the_proxy_of_a_stopped_node_refuses_connections() {
    let fixture = Fixture::connect(Some("a")).await;
    fixture.network.update_state(|state| state.stopped_nodes = ["b".into()].into());
    sleep(Duration::from_millis(1)).await;
    let error = TcpStream::connect(fixture.proxy_address).await.unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
}
