//! Requests under network and process faults.

#![allow(clippy::unwrap_used, reason = "test helpers")]

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use sandplane_runtime::{Body, Elapsed, Response, TransportError};
use sandplane_runtime_sim::{Process, Simulation};

const SECOND: Duration = Duration::from_secs(1);

/// A server whose handler takes a second, counts its completions and echoes the body.
struct Fixture {
    simulation: Simulation,
    client: Process,
    server: Process,
    handled_count: Arc<AtomicU32>,
}

impl Fixture {
    fn new() -> Self {
        let simulation = Simulation::new(3);
        let [client, server] = ["client", "server"].map(|name| simulation.start_process(name));
        let handled_count = Arc::new(AtomicU32::new(0));
        let (counter, runtime) = (handled_count.clone(), server.runtime());
        let echo = async move |body: Body| {
            runtime.sleep(SECOND).await;
            counter.fetch_add(1, Relaxed);
            body
        };
        server.serve("http://server", axum::Router::new().fallback(echo));
        Self { simulation, client, server, handled_count }
    }

    async fn send(&self, path: &str, body: Body) -> Result<Response, TransportError> {
        let request = http::Request::post(format!("http://server{path}")).body(body).unwrap();
        self.client.runtime().send(request).await
    }

    fn call(&self, path: &str, timeout: Duration) -> Result<Result<(), TransportError>, Elapsed> {
        let exchange = async { self.send(path, "ping".into()).await.map(drop) };
        self.simulation.block_on(self.client.runtime().timeout(timeout, exchange))
    }

    fn count_handled(&self) -> u32 {
        self.simulation.run_for(100 * SECOND);
        self.handled_count.swap(0, Relaxed)
    }
}

#[test]
fn killed_server_resets_then_refuses_and_powered_off_server_is_silent() {
    let fixture = Fixture::new();
    let (server, world) = (fixture.server.clone(), fixture.simulation.world());
    fixture.client.runtime().spawn_detached(async move {
        world.sleep(SECOND / 2).await;
        server.kill();
    });
    assert!(matches!(fixture.call("/", 5 * SECOND), Ok(Err(TransportError::Interrupted(_)))));
    assert!(matches!(fixture.call("/", 5 * SECOND), Ok(Err(TransportError::NotSent(_)))));
    fixture.server.machine().lose_power();
    assert!(fixture.call("/", 5 * SECOND).is_err());
}

#[test]
fn one_way_partition_loses_only_the_response() {
    let fixture = Fixture::new();
    let network = fixture.simulation.network();
    network.set_blocked(fixture.server.machine(), fixture.client.machine(), true);
    assert!(fixture.call("/", 5 * SECOND).is_err());
    assert_eq!(fixture.count_handled(), 1);
    network.heal();
    assert_eq!(fixture.call("/", 5 * SECOND), Ok(Ok(())));
}

#[test]
fn retransmitted_request_arrives_after_the_partition() {
    let fixture = Fixture::new();
    let network = fixture.simulation.network();
    network.configure(|it| (it.retransmit_probability, it.cancel_probability) = (1.0, 0.0));
    network.set_isolated(fixture.server.machine(), true);
    assert!(fixture.call("/", 5 * SECOND).is_err());
    network.heal();
    assert_eq!(fixture.count_handled(), 1);
}

#[test]
fn guest_requests_are_not_duplicated() {
    let fixture = Fixture::new();
    fixture.simulation.network().configure(|config| config.duplicate_probability = 1.0);
    for (path, expected_count) in [("/resume", 2), ("/s1/guest/memory", 1)] {
        assert_eq!(fixture.call(path, 5 * SECOND), Ok(Ok(())));
        assert_eq!(fixture.count_handled(), expected_count);
    }
}

#[test]
fn handler_of_a_dropped_request_is_cancelled_as_configured() {
    let fixture = Fixture::new();
    for (probability, expected_count) in [(0.0, 1), (1.0, 0)] {
        fixture.simulation.network().configure(|config| config.cancel_probability = probability);
        assert!(fixture.call("/", SECOND / 2).is_err());
        assert_eq!(fixture.count_handled(), expected_count);
    }
}

#[test]
fn streamed_body_ends_cleanly_or_fails_when_its_sender_is_killed() {
    let fixture = Fixture::new();
    let create_chunks = || stream::iter(["a", "b"]).map(|it| std::io::Result::Ok(Bytes::from(it)));
    fixture.simulation.block_on(async {
        let response = fixture.send("/", Body::from_stream(create_chunks())).await.unwrap();
        assert_eq!(axum::body::to_bytes(response.into_body(), 9).await.unwrap(), "ab");

        let endless = Body::from_stream(create_chunks().chain(stream::pending()));
        let response = fixture.send("/", endless).await.unwrap();
        let mut chunks = response.into_body().into_data_stream();
        assert_eq!(chunks.next().await.unwrap().unwrap(), "a");
        fixture.server.kill();
        assert!(chunks.any(async |chunk| chunk.is_err()).await);
    });
}

#[test]
fn extra_latency_delays_the_handshake_the_request_and_the_response() {
    let fixture = Fixture::new();
    fixture.simulation.network().set_extra_latency(fixture.client.machine(), 2 * SECOND);
    assert!(matches!(fixture.call("/", 10 * SECOND), Ok(Ok(()))));
    assert_eq!(fixture.simulation.now().as_secs(), 9);
    // The second request has a connection.
    assert!(matches!(fixture.call("/", 10 * SECOND), Ok(Ok(()))));
    assert_eq!(fixture.simulation.now().as_secs(), 9 + 5);
}

#[test]
fn request_to_an_unreachable_machine_is_not_sent_without_an_idle_connection() {
    let fixture = Fixture::new();
    let network = fixture.simulation.network();
    network.configure(|config| config.connect_timeout = Some(3 * SECOND));
    assert_eq!(fixture.call("/", 10 * SECOND), Ok(Ok(())));
    network.set_isolated(fixture.server.machine(), true);
    assert_eq!(fixture.call("/", 10 * SECOND), Err(Elapsed(10 * SECOND)));
    assert!(matches!(fixture.call("/", 4 * SECOND), Ok(Err(TransportError::NotSent(_)))));
    network.heal();
    assert_eq!(fixture.count_handled(), 1);
}
