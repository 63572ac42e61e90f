//! Failover and retries against scripted servers on simulated time.

#![allow(clippy::unwrap_used, reason = "test helpers")]

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::response::IntoResponse;
use axum::{Json, Router};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use sandplane_client::{Cause, Client, ClientConfig, ClientError, Device, Guest, Outcome};
use sandplane_lifecycle::{Epoch, SessionId};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{ResumeSession, Session};
use sandplane_protocol::guest::GUEST_AGENT_HEADER;
use sandplane_runtime::{Body, Request};
use sandplane_runtime_sim::{Process, Simulation};
use serde_json::json;

const SECOND: Duration = Duration::from_secs(1);
const TOKEN: &str = "0123456789abcdef";
const COORDINATORS: [&str; 3] = ["c1", "c2", "c3"];

#[derive(Clone, Copy)]
enum Reply {
    /// A session that is bound to this host, or a successful write.
    Success(&'static str),
    SlowSuccess(Duration),
    Error(ErrorCode),
    SlowError(Duration, ErrorCode),
    /// An error of a server inside a Linux guest.
    GuestError(ErrorCode),
    /// A body of 20 bytes, one each second, that stalls after this many.
    SlowBody(usize),
    Silence,
}

fn create_client_config() -> ClientConfig {
    let urls = COORDINATORS.map(|name| format!("http://{name}")).into();
    ClientConfig::new(urls, TOKEN.parse().unwrap())
}

/// Servers that take their replies from one script, in the order in which requests arrive.
struct Fixture {
    simulation: Simulation,
    client: Client,
    servers: Vec<(&'static str, Process)>,
    /// The server and the arrival time of each request.
    requests: Arc<Mutex<Vec<(&'static str, Duration)>>>,
}

impl Fixture {
    /// The last reply of `script` is repeated.
    fn new(script: &[Reply]) -> Self {
        let simulation = Simulation::new(1);
        let script = script.to_vec();
        let requests = Arc::new(Mutex::new(Vec::new()));
        let start_server = |name: &'static str| {
            let process = simulation.start_process(name);
            let (script, requests, world) = (script.clone(), requests.clone(), simulation.world());
            let handle_request = async move |_: Request| {
                let reply = script[requests.lock().len().min(script.len() - 1)];
                requests.lock().push((name, world.now()));
                let host = match reply {
                    Reply::Success(host) => host,
                    Reply::SlowSuccess(delay) => {
                        world.sleep(delay).await;
                        "h1"
                    }
                    Reply::Error(code) => return code.with_message("scripted").into_response(),
                    Reply::SlowError(delay, code) => {
                        world.sleep(delay).await;
                        return code.with_message("scripted").into_response();
                    }
                    Reply::GuestError(code) => {
                        let error = code.with_message("scripted");
                        return ([(GUEST_AGENT_HEADER, "1")], error).into_response();
                    }
                    Reply::SlowBody(sent_count) => {
                        let send_byte = move |index| {
                            let delay = if index < sent_count { SECOND } else { 3600 * SECOND };
                            world.sleep(delay).map(|()| Ok::<_, Infallible>("x"))
                        };
                        return Body::from_stream(stream::iter(0..20).then(send_byte))
                            .into_response();
                    }
                    Reply::Silence => std::future::pending().await,
                };
                Json(json!({
                    "id": "s", "state": "active", "epoch": 1, "host": host, "rollback_required": false,
                    "binding": {"host": host, "url": format!("http://{host}"), "token": TOKEN},
                    "rollback_count": 0, "memory_bytes": 0, "disk_bytes": 0, "metadata": {},
                    "reboot_count": 0, "idle_timeout_generation": 0, "write_sequence": 1,
                }))
                .into_response()
            };
            process.serve(&format!("http://{name}"), Router::new().fallback(handle_request));
            (name, process)
        };
        let servers = COORDINATORS.into_iter().chain(["h1", "h2"]).map(start_server).collect();
        let config = create_client_config();
        let client = Client::new(simulation.start_process("client").runtime(), config).unwrap();
        Self { simulation, client, servers, requests }
    }

    fn kill_servers(&self, names: &[&str]) {
        self.servers
            .iter()
            .filter(|(name, _)| names.contains(name))
            .for_each(|(_, process)| process.kill());
    }

    fn resume_session(&self) -> Result<Session, ClientError> {
        self.simulation
            .block_on(self.client.resume_session(&get_session_id(), &ResumeSession::default()))
    }

    fn write(&self, guest: &Guest) -> Result<(), ClientError> {
        self.simulation.block_on(guest.write(Device::Disk, 0, "data".into())).map(drop)
    }

    fn list_servers_called(&self) -> Vec<&'static str> {
        self.requests.lock().iter().map(|(name, _)| *name).collect()
    }

    fn list_hosts_called(&self) -> Vec<&'static str> {
        self.list_servers_called().into_iter().filter(|name| !COORDINATORS.contains(name)).collect()
    }
}

fn get_session_id() -> SessionId {
    "s".parse().unwrap()
}

#[test]
fn silent_replica_costs_one_hedge_delay_and_is_then_avoided() {
    let fixture = Fixture::new(&[Reply::Silence, Reply::Success("h1")]);
    fixture.resume_session().unwrap();
    fixture.resume_session().unwrap();
    let hedge_delay = Duration::from_millis(400);
    assert!((hedge_delay..2 * hedge_delay).contains(&fixture.simulation.now()));
    let [silent, second, third] = fixture.list_servers_called()[..] else { panic!() };
    assert!(silent != second && second == third);
}

#[test]
fn dead_replicas_are_skipped_without_delay() {
    for survivor in COORDINATORS {
        let fixture = Fixture::new(&[Reply::Success("h1")]);
        fixture.kill_servers(
            &COORDINATORS.into_iter().filter(|it| *it != survivor).collect::<Vec<_>>(),
        );
        fixture.resume_session().unwrap();
        assert!(fixture.simulation.now() < SECOND / 2);
    }
}

#[test]
fn first_attempt_stays_open_while_others_are_hedged() {
    let fixture = Fixture::new(&[Reply::SlowSuccess(20 * SECOND), Reply::Silence]);
    fixture.resume_session().unwrap();
    assert_eq!(fixture.simulation.now().as_secs(), 20);
}

#[test]
fn checkpoint_is_sent_once_to_each_replica_while_it_runs() {
    let fixture = Fixture::new(&[Reply::SlowSuccess(20 * SECOND), Reply::Silence]);
    let id = get_session_id();
    fixture.simulation.block_on(fixture.client.checkpoint_session(&id, Epoch(1))).unwrap();
    assert_eq!(fixture.list_servers_called().len(), 3);
}

#[test]
fn silent_replica_does_not_get_every_attempt_while_the_others_are_overloaded() {
    let overloaded = Reply::Error(ErrorCode::Overloaded);
    let fixture = Fixture::new(&[Reply::Silence, overloaded, overloaded, Reply::Success("h1")]);
    let id = get_session_id();
    fixture.simulation.block_on(fixture.client.checkpoint_session(&id, Epoch(1))).unwrap();
    let servers = fixture.list_servers_called();
    assert!(!servers[1..].contains(&servers[0]), "{servers:?}");
}

#[test]
fn resume_is_repeated_after_every_replica_lost_its_reply() {
    let mut script = vec![Reply::Silence; 4];
    script.push(Reply::Success("h1"));
    let fixture = Fixture::new(&script);
    fixture.resume_session().unwrap();
    assert!(fixture.simulation.now() < 3 * SECOND);
}

#[test]
fn operation_that_restarts_with_each_attempt_still_finishes() {
    let fixture = Fixture::new(&[Reply::SlowSuccess(200 * SECOND)]);
    fixture.resume_session().unwrap();
}

#[test]
fn retry_after_is_honored_for_each_replica() {
    let fixture = Fixture::new(&[Reply::Error(ErrorCode::Overloaded)]);
    // A sustained overload delays every replica, so 11 attempts on each take up to 50 s.
    let config = ClientConfig { timeout: 60 * SECOND, ..create_client_config() };
    let client =
        Client::new(fixture.simulation.start_process("client-2").runtime(), config).unwrap();
    let error =
        fixture.simulation.block_on(client.evict_session(&get_session_id(), Epoch(1))).unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::Overloaded));
    let requests = fixture.requests.lock();
    assert!(requests.len() > 40);
    for server in COORDINATORS {
        let times: Vec<_> = requests.iter().filter(|it| it.0 == server).map(|it| it.1).collect();
        assert!(times.len() > 10, "{server}: {times:?}");
        assert!(times.windows(2).all(|pair| pair[1] - pair[0] >= SECOND), "{server}: {times:?}");
    }
}

#[test]
fn refusal_proves_nothing_after_an_attempt_with_an_unknown_outcome() {
    let cases = [
        (Reply::Error(ErrorCode::Overloaded), Outcome::NotApplied),
        (Reply::Error(ErrorCode::Unavailable), Outcome::Unknown),
        (Reply::Silence, Outcome::Unknown),
    ];
    for (first_reply, expected) in cases {
        let error = Fixture::new(&[first_reply, Reply::Error(ErrorCode::StaleEpoch)])
            .resume_session()
            .unwrap_err();
        assert_eq!((error.code(), error.outcome), (Some(ErrorCode::StaleEpoch), expected));
    }
}

#[test]
fn refusal_of_a_hedged_request_is_definite_only_if_every_attempt_is_refused() {
    let refusal = Reply::SlowError(SECOND, ErrorCode::StaleEpoch);
    let cases = [
        (refusal, Outcome::NotApplied),
        (Reply::SlowError(SECOND, ErrorCode::Overloaded), Outcome::NotApplied),
        (Reply::SlowError(SECOND, ErrorCode::Unavailable), Outcome::Unknown),
        (Reply::Silence, Outcome::Unknown),
    ];
    for (last_reply, expected) in cases {
        let fixture = Fixture::new(&[refusal, refusal, last_reply]);
        let error = fixture.resume_session().unwrap_err();
        assert_eq!((error.code(), error.outcome), (Some(ErrorCode::StaleEpoch), expected));
        assert_eq!(fixture.list_servers_called().len(), 3);
        assert!(fixture.simulation.now() < 7 * SECOND);
    }
}

#[test]
fn no_attempt_starts_after_a_refusal() {
    let slow_refusal = Reply::SlowError(3 * SECOND, ErrorCode::StaleEpoch);
    let fixture = Fixture::new(&[slow_refusal, Reply::Error(ErrorCode::StaleEpoch)]);
    assert_eq!(fixture.resume_session().unwrap_err().outcome, Outcome::NotApplied);
    assert_eq!(fixture.list_servers_called().len(), 2);
}

#[test]
fn applied_attempt_prevails_over_the_refusal_of_its_hedge() {
    let script = [Reply::SlowSuccess(SECOND), Reply::Error(ErrorCode::StaleEpoch)];
    Fixture::new(&script).resume_session().unwrap();
}

#[test]
fn resume_that_is_refused_everywhere_does_not_wait_for_the_transfer_timeout() {
    let full = Fixture::new(&[Reply::Error(ErrorCode::NoCapacity)]);
    assert_eq!(full.resume_session().unwrap_err().code(), Some(ErrorCode::NoCapacity));
    let stopped = Fixture::new(&[]);
    stopped.kill_servers(&COORDINATORS);
    assert_eq!(stopped.resume_session().unwrap_err().outcome, Outcome::NotApplied);
    assert!(
        [full, stopped].iter().all(|it| (30 * SECOND..40 * SECOND).contains(&it.simulation.now()))
    );

    let error = Fixture::new(&[Reply::Silence]).resume_session().unwrap_err();
    assert_eq!((error.cause, error.outcome), (Cause::Timeout(900 * SECOND), Outcome::Unknown));
}

#[test]
fn handle_resolves_again_when_its_request_was_not_applied() {
    for code in [ErrorCode::StaleEpoch, ErrorCode::NotServing] {
        let fixture =
            Fixture::new(&[Reply::Success("h1"), Reply::Error(code), Reply::Success("h2")]);
        let guest = fixture.client.open_guest(&get_session_id());
        fixture.write(&guest).unwrap();
        fixture.write(&guest).unwrap();
        assert_eq!(fixture.list_hosts_called(), ["h1", "h2", "h2"]);
        assert_eq!(fixture.list_servers_called().len(), 5);
    }
    let fixture = Fixture::new(&[Reply::Success("h1"), Reply::Success("h2")]);
    fixture.kill_servers(&["h1"]);
    fixture.write(&fixture.client.open_guest(&get_session_id())).unwrap();
    assert_eq!(fixture.list_hosts_called(), ["h2"]);
}

#[test]
fn guest_request_is_not_repeated_after_an_error_of_the_guest_itself() {
    for code in [ErrorCode::NotServing, ErrorCode::Overloaded] {
        let fixture =
            Fixture::new(&[Reply::Success("h1"), Reply::GuestError(code), Reply::Success("h1")]);
        let error = fixture.write(&fixture.client.open_guest(&get_session_id())).unwrap_err();
        assert_eq!((error.code(), error.outcome), (Some(code), Outcome::Unknown));
        assert_eq!(fixture.list_hosts_called(), ["h1"]);
    }
}

#[test]
fn guest_request_is_not_repeated_after_an_unknown_outcome() {
    for reply in [Reply::Error(ErrorCode::Unavailable), Reply::Silence] {
        let fixture = Fixture::new(&[Reply::Success("h1"), reply, Reply::Success("h1")]);
        let guest = fixture.client.open_guest(&get_session_id());
        assert_eq!(fixture.write(&guest).unwrap_err().outcome, Outcome::Unknown);
        assert_eq!(fixture.list_hosts_called(), ["h1"]);
        // The binding stays usable without the coordinators.
        fixture.kill_servers(&COORDINATORS);
        fixture.write(&guest).unwrap();

        let fixture = Fixture::new(&[reply, Reply::Success("h1")]);
        let guest = fixture.client.open_proxied_guest(&get_session_id());
        assert_eq!(fixture.write(&guest).unwrap_err().outcome, Outcome::Unknown);
        assert_eq!(fixture.list_servers_called().len(), 1);
    }
}

#[test]
fn request_to_a_silent_host_fails_once_the_session_has_left_it() {
    for (current_host, expected_seconds) in [("h2", 3), ("h1", 60)] {
        let fixture =
            Fixture::new(&[Reply::Success("h1"), Reply::Silence, Reply::Success(current_host)]);
        let guest = fixture.client.open_guest(&get_session_id());
        assert_eq!(fixture.write(&guest).unwrap_err().outcome, Outcome::Unknown);
        assert_eq!(fixture.simulation.now().as_secs(), expected_seconds);
        assert_eq!(fixture.list_hosts_called(), ["h1"]);
    }
}

#[test]
fn handle_reports_a_required_rollback() {
    let fixture = Fixture::new(&[Reply::Error(ErrorCode::RollbackRequired), Reply::Success("h1")]);
    let error = fixture.write(&fixture.client.open_guest(&get_session_id())).unwrap_err();
    assert_eq!(
        (error.code(), error.outcome),
        (Some(ErrorCode::RollbackRequired), Outcome::NotApplied)
    );
    assert_eq!(fixture.list_servers_called().len(), 1);
}

#[test]
fn missing_quorum_is_named_before_the_surviving_replica_answers() {
    for (dead_servers, expected) in [(&["c1", "c2"][..], true), (&["c1"], false)] {
        let fixture = Fixture::new(&[Reply::Silence]);
        fixture.kill_servers(dead_servers);
        let result = fixture.simulation.block_on(fixture.client.get_session(&get_session_id()));
        let message = result.unwrap_err().to_string();
        assert_eq!(message.contains("no quorum: 2 of 3"), expected, "{message}");
    }
}

#[test]
fn backup_is_transferred_once_unless_it_stalls() {
    for script in [&[Reply::SlowBody(20)][..], &[Reply::SlowBody(3), Reply::SlowBody(20)]] {
        let fixture = Fixture::new(script);
        let backup = fixture.simulation.block_on(fixture.client.export_backup());
        assert_eq!(backup.unwrap().len(), 20);
        let mut servers = fixture.list_servers_called();
        assert_eq!(servers.len(), script.len());
        servers.dedup();
        assert_eq!(servers.len(), script.len());
    }
}
