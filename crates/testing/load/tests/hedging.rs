//! When a host sends a message to a second coordinator.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use sandplane_host::Coordinators;
use sandplane_protocol::Token;
use sandplane_protocol::rpc::{Message, Rpc, RpcClient};
use sandplane_runtime_sim::Simulation;
use serde::{Deserialize, Serialize};

/// Asks for a reply after this delay.
#[derive(Serialize, Deserialize)]
struct Sleep(Duration);

impl Rpc for Sleep {
    const PATH: &'static str = "/sleep";
    type Reply = ();
}

#[test]
fn late_reply_is_hedged_unless_recent_replies_were_as_slow() {
    let simulation = Simulation::new(1);
    let request_count = Arc::new(AtomicU64::new(0));
    let urls = ["c1", "c2"].map(|name| {
        let (world, request_count) = (simulation.world(), request_count.clone());
        let reply = async move |Message(Sleep(delay))| {
            request_count.fetch_add(1, Relaxed);
            world.sleep(delay).await;
            Message(())
        };
        let url = format!("http://{name}");
        simulation.start_process(name).serve(&url, Router::new().fallback(reply));
        url
    });
    let runtime = simulation.start_process("host").runtime();
    let token: Token = "0123456789abcdef".parse().unwrap();
    let rpc = RpcClient::new(runtime.clone(), token);
    let coordinators = Coordinators::new(&runtime, rpc, urls.into()).unwrap();
    let count_requests = |delay_ms| {
        let message = Sleep(Duration::from_millis(delay_ms));
        simulation
            .block_on(coordinators.call_with_hedging(&message, Duration::from_secs(5)))
            .unwrap();
        request_count.swap(0, Relaxed)
    };
    assert_eq!([10, 300, 300, 600].map(count_requests), [1, 2, 1, 1]);
    assert_eq!([10; 12].map(count_requests), [1; 12]);
    assert_eq!(count_requests(300), 2);
}
