//! The contract of a message stream.

use std::time::Duration;

use axum::Router;
use axum::middleware::from_fn_with_state;
use axum::routing::post;
use futures::channel::mpsc;
use futures::{StreamExt, join};
use sandplane_protocol::rpc::{MAX_MESSAGE_BYTES, RpcClient, RpcError};
use sandplane_protocol::stream::{
    MessageReceiver, MessageSender, StreamError, StreamProtocol, accept_stream,
};
use sandplane_protocol::{ErrorCode, Token, TokenSet, require_token};
use sandplane_runtime::{Body, Runtime};
use sandplane_runtime_sim::{Process, Simulation};
use sandplane_runtime_tokio::{
    HttpTransport, ServerCertificate, ServerOptions, TransportConfig, bind_listener,
    create_runtime_with_transport, serve_with_options,
};

use crate::environment::Environment;

declare_contract_tests!(
    messages_arrive_in_order_in_both_directions,
    queued_messages_arrive_before_the_close,
    killed_server_fails_both_halves,
    sender_waits_for_a_peer_that_does_not_read,
    invalid_token_is_refused,
    oversized_message_is_refused_and_the_stream_continues,
);

struct TestStream;

impl StreamProtocol for TestStream {
    const PATH: &'static str = "/node/v1/test";
    type ClientMessage = String;
    type ServerMessage = String;
}

type End = (MessageSender<String>, MessageReceiver<String>);

fn create_token() -> Token {
    "contract-node-token".parse().unwrap()
}

/// Returns a router, and the server's ends of the streams that it accepts.
fn create_router() -> (Router, mpsc::UnboundedReceiver<End>) {
    let (accepted, ends) = mpsc::unbounded();
    let accept = async move |body: Body| {
        let (response, sender, receiver) = accept_stream::<TestStream>(body);
        accepted.unbounded_send((sender, receiver)).unwrap();
        response
    };
    let authentication = from_fn_with_state(TokenSet::from(create_token()), require_token);
    (Router::new().route(TestStream::PATH, post(accept)).route_layer(authentication), ends)
}

async fn open_stream(runtime: &Runtime, url: &str) -> End {
    RpcClient::new(runtime.clone(), create_token()).open_stream::<TestStream>(url).await.unwrap()
}

/// Returns the client's end, the server's end, and a function that kills the server.
async fn connect(environment: &Environment) -> (End, End, Box<dyn FnOnce()>) {
    let (router, mut ends) = create_router();
    let server = environment.start_server(router);
    let client = open_stream(&environment.runtime, &server.url).await;
    (client, ends.next().await.unwrap(), server.kill)
}

/// Sends messages of up to 1 MiB in both directions at once.
async fn exchange_messages(client: &mut End, server: &mut End) {
    let create_message = |index: usize| index.to_string() + &"x".repeat(1 << (index % 21));
    let transfer = async |sender: &MessageSender<String>, receiver: &mut MessageReceiver<_>| {
        let send = async {
            for index in 0..100 {
                sender.send(&create_message(index)).await.unwrap();
            }
        };
        let receive = async {
            for index in 0..100 {
                assert!(receiver.receive().await == Ok(create_message(index)), "message {index}");
            }
        };
        join!(send, receive);
    };
    join!(transfer(&client.0, &mut server.1), transfer(&server.0, &mut client.1));
}

async fn messages_arrive_in_order_in_both_directions(environment: Environment) {
    let (mut client, mut server, _kill) = connect(&environment).await;
    exchange_messages(&mut client, &mut server).await;
}

async fn queued_messages_arrive_before_the_close(environment: Environment) {
    for is_closed_by_client in [false, true] {
        let (client, server, _kill) = connect(&environment).await;
        let (closing, mut other) =
            if is_closed_by_client { (client, server) } else { (server, client) };
        closing.0.try_send(&"last".to_owned()).unwrap();
        drop(closing.0);
        assert_eq!(other.1.receive().await.unwrap(), "last");
        assert_eq!(other.1.receive().await, Err(StreamError::Closed));
    }
}

async fn killed_server_fails_both_halves(environment: Environment) {
    let ((sender, mut receiver), _server, kill) = connect(&environment).await;
    kill();
    assert!(matches!(receiver.receive().await, Err(StreamError::Interrupted(_))));
    while sender.try_send(&String::new()) != Err(StreamError::Closed) {
        environment.runtime.sleep(Duration::from_millis(10)).await;
    }
}

async fn sender_waits_for_a_peer_that_does_not_read(environment: Environment) {
    let ((sender, _receiver), mut server, _kill) = connect(&environment).await;
    let (message, timeout) = ("x".repeat(1 << 20), Duration::from_millis(100));
    let mut sent_count = 0;
    while environment.runtime.timeout(timeout, sender.send(&message)).await.is_ok() {
        sent_count += 1;
        assert!(sent_count < 100, "the stream buffers without limit");
    }
    let receive = async {
        for _ in 0..sent_count {
            assert!(server.1.receive().await.unwrap() == message);
        }
        assert_eq!(server.1.receive().await.unwrap(), "last");
    };
    join!(sender.send(&"last".to_owned()), receive).0.unwrap();
}

async fn invalid_token_is_refused(environment: Environment) {
    let server = environment.start_server(create_router().0);
    let token: Token = "another-node-token".parse().unwrap();
    let result =
        RpcClient::new(environment.runtime, token).open_stream::<TestStream>(&server.url).await;
    assert!(
        matches!(result, Err(RpcError::Remote(error)) if error.code == ErrorCode::Unauthenticated)
    );
}

async fn oversized_message_is_refused_and_the_stream_continues(environment: Environment) {
    let (client, mut server, _kill) = connect(&environment).await;
    let result = client.0.send(&"x".repeat(MAX_MESSAGE_BYTES)).await;
    assert!(matches!(result, Err(StreamError::InvalidMessage(_))));
    client.0.send(&"next".to_owned()).await.unwrap();
    assert_eq!(server.1.receive().await.unwrap(), "next");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stream_works_over_tls() {
    let directory = tempfile::tempdir().unwrap();
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let [certificate_file, key_file] = ["cert.pem", "key.pem"].map(|it| directory.path().join(it));
    std::fs::write(&certificate_file, identity.cert.pem()).unwrap();
    std::fs::write(&key_file, identity.signing_key.serialize_pem()).unwrap();
    let config = TransportConfig { ca_file: Some(certificate_file.clone()), ..Default::default() };
    let runtime = create_runtime_with_transport(HttpTransport::new(config).unwrap().into());

    let certificate = Some(ServerCertificate::load(certificate_file, key_file).unwrap());
    let options = ServerOptions { certificate, ..Default::default() };
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    let (router, mut ends) = create_router();
    let _server =
        runtime.spawn(serve_with_options(listener, router, options, std::future::pending()));
    let mut client = open_stream(&runtime, &url).await;
    exchange_messages(&mut client, &mut ends.next().await.unwrap()).await;
}

/// Returns the client's and the server's process and end of a simulated stream.
fn connect_simulated(simulation: &Simulation) -> [(Process, End); 2] {
    let (client, server) = (simulation.start_process("client"), simulation.start_process("server"));
    let (router, mut ends) = create_router();
    server.serve("http://server", router);
    let client_end = simulation.block_on(open_stream(&client.runtime(), "http://server"));
    [(client, client_end), (server, simulation.block_on(ends.next()).unwrap())]
}

#[test]
fn lost_late_and_duplicated_packets_do_not_change_the_messages() {
    for seed in 0..5 {
        let simulation = Simulation::new(seed);
        let [(_, mut client), (_, mut server)] = connect_simulated(&simulation);
        simulation.network().configure(|config| {
            (config.loss_probability, config.late_probability) = (0.1, 0.1);
            config.duplicate_probability = 0.1;
        });
        simulation.block_on(exchange_messages(&mut client, &mut server));
    }
}

#[test]
fn one_way_cut_and_pause_hold_messages_back_until_they_end() {
    let simulation = Simulation::new(1);
    let [(client, mut client_end), (server, mut server_end)] = connect_simulated(&simulation);
    let (network, runtime) = (simulation.network(), simulation.start_process("test").runtime());
    let receive = |end: &mut End| {
        simulation.block_on(runtime.timeout(Duration::from_secs(5), end.1.receive())).ok()
    };
    network.set_blocked(client.machine(), server.machine(), true);
    client_end.0.try_send(&"request".to_owned()).unwrap();
    server_end.0.try_send(&"reply".to_owned()).unwrap();
    assert_eq!(receive(&mut client_end), Some(Ok("reply".to_owned())));
    assert_eq!(receive(&mut server_end), None);
    network.heal();
    assert_eq!(receive(&mut server_end), Some(Ok("request".to_owned())));

    server.pause();
    server_end.0.try_send(&"late".to_owned()).unwrap();
    assert_eq!(receive(&mut client_end), None);
    server.resume();
    assert_eq!(receive(&mut client_end), Some(Ok("late".to_owned())));
}

#[test]
fn messages_are_pipelined() {
    let simulation = Simulation::new(1);
    let [(client, client_end), (_, mut server_end)] = connect_simulated(&simulation);
    let (runtime, latency) = (client.runtime(), Duration::from_millis(100));
    simulation.network().set_extra_latency(client.machine(), latency);
    let started_at = runtime.now();
    simulation.block_on(async {
        for index in 0..10 {
            client_end.0.try_send(&index.to_string()).unwrap();
            runtime.sleep(Duration::from_millis(1)).await;
        }
        for index in 0..10 {
            assert_eq!(server_end.1.receive().await.unwrap(), index.to_string());
        }
    });
    assert!(runtime.now() - started_at < latency * 3 / 2);
}
