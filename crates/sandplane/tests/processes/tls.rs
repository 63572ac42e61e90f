//! TLS on every connection, certificate errors, and the refusal of plaintext.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use sandplane_client::{Client, ClientConfig};
use sandplane_local_cluster::PortReservation;
use sandplane_runtime::{Body, Runtime, TransportError};
use sandplane_runtime_tokio::{
    HttpTransport, TransportConfig, create_runtime, create_runtime_with_transport,
};

use crate::support::{
    REPLICA_IDS, Sandbox, TestCluster, WAIT_TIMEOUT, create_command, run_command, send_request,
    wait_until,
};

/// Linux connects this address to 127.0.0.1, but it is not a loopback address.
const NON_LOOPBACK_ADDRESS: &str = "0.0.0.0";
const HOST_IDS: [&str; 2] = ["host-1", "host-2"];

/// Writes `NAME-ca.pem`, and `NAME.pem` and `NAME.key` that it issued for `subject`.
fn write_certificates(directory: &Path, name: &str, subject: &str) {
    let mut ca = CertificateParams::default();
    ca.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    ca.distinguished_name.push(DnType::CommonName, format!("{name} CA"));
    let ca = CertifiedIssuer::self_signed(ca, KeyPair::generate().unwrap()).unwrap();
    let key = KeyPair::generate().unwrap();
    let certificate = CertificateParams::new([subject.to_owned()]).unwrap().signed_by(&key, &ca);
    fs::write(directory.join(format!("{name}-ca.pem")), ca.pem()).unwrap();
    fs::write(directory.join(format!("{name}.pem")), certificate.unwrap().pem()).unwrap();
    fs::write(directory.join(format!("{name}.key")), key.serialize_pem()).unwrap();
}

fn create_trusting_runtime(ca_file: &Path) -> Runtime {
    let config = TransportConfig { ca_file: Some(ca_file.into()), allows_plaintext: false };
    create_runtime_with_transport(Arc::new(HttpTransport::new(config).unwrap()))
}

async fn check_ready(runtime: &Runtime, url: &str) -> Result<bool, TransportError> {
    let request = http::Request::get(format!("{url}/readyz")).body(Body::empty()).unwrap();
    Ok(runtime.send(request).await?.status().is_success())
}

fn get_tls_url(cluster: &TestCluster, id: &str) -> String {
    cluster.get_node(id).unwrap().url.replace("http:", "https:")
}

/// Restarts the coordinators and hosts with the certificate `node`, and returns a client.
async fn restart_with_tls(cluster: &TestCluster) -> Client {
    let directory = cluster.get_directory();
    write_certificates(directory, "node", "127.0.0.1");
    let urls = REPLICA_IDS.map(|id| get_tls_url(cluster, id)).to_vec();
    let files = [
        ("tls_ca_file", "node-ca.pem"),
        ("tls_certificate_file", "node.pem"),
        ("tls_key_file", "node.key"),
    ];
    let ids = || HOST_IDS.into_iter().chain(REPLICA_IDS);
    for id in ids() {
        cluster.kill_node(id).await.unwrap();
        cluster.set_node_setting(id, "coordinators", urls.clone());
        for (key, name) in files {
            cluster.set_node_setting(id, key, directory.join(name).to_str().unwrap());
        }
    }
    for id in HOST_IDS {
        cluster.set_node_setting(id, "advertise_url", get_tls_url(cluster, id));
    }
    ids().for_each(|id| cluster.restart_node(id).unwrap());
    let runtime = create_trusting_runtime(&directory.join("node-ca.pem"));
    for id in ids() {
        let url = get_tls_url(cluster, id);
        wait_until(id, async || check_ready(&runtime, &url).await == Ok(true)).await;
    }
    let config = ClientConfig { coordinator_urls: urls, ..cluster.create_client_config() };
    Client::new(runtime, config).unwrap()
}

#[tokio::test]
async fn a_session_moves_between_hosts_over_tls() {
    let cluster = TestCluster::start().await;
    let client = restart_with_tls(&cluster).await;
    let mut sandbox = Sandbox::create(&client, "s").await;
    assert!(sandbox.session.binding.as_ref().unwrap().url.starts_with("https://"));
    let other_host = cluster.get_other_host(&sandbox.get_host());
    sandbox.evict().await;
    sandbox.resume(Some(&other_host)).await;
    sandbox.verify().await;
    sandbox.guest = client.open_proxied_guest(&sandbox.id);
    sandbox.verify().await;

    let plaintext =
        send_request(&cluster.get_node("1").unwrap().url, "GET /healthz", None, "").await;
    assert_eq!(plaintext.status(), 400);
    assert!(String::from_utf8_lossy(plaintext.body()).contains("requires TLS"));
}

#[tokio::test]
async fn a_certificate_error_is_not_retried_and_names_its_cause() {
    let cluster = TestCluster::start().await;
    restart_with_tls(&cluster).await;
    write_certificates(cluster.get_directory(), "other", "127.0.0.1");
    let urls = REPLICA_IDS.map(|id| get_tls_url(&cluster, id)).join(",");
    let store_url = get_tls_url(&cluster, "store");
    // A client that retried would not end within the test's timeout.
    let list_hosts = async |urls: &str, ca_file: &str| {
        let mut command = create_command(&format!(
            "fleet hosts --timeout 1h --api-token-file secrets/api-token --coordinators {urls} \
             --tls-ca-file {ca_file}"
        ));
        command.current_dir(cluster.get_directory());
        let mut command = tokio::process::Command::from(command);
        let output = tokio::time::timeout(WAIT_TIMEOUT, command.kill_on_drop(true).output()).await;
        crate::support::CommandResult::from(output.unwrap().unwrap())
    };
    list_hosts(&urls, "node-ca.pem").await.expect_text();
    list_hosts(&urls, "other-ca.pem").await.expect_failure(1, &["UnknownIssuer", "--tls-ca-file"]);
    let misnamed_url = get_tls_url(&cluster, "1").replace("127.0.0.1", NON_LOOPBACK_ADDRESS);
    list_hosts(&misnamed_url, "node-ca.pem").await.expect_failure(1, &["not valid for name"]);
    list_hosts(&store_url, "node-ca.pem").await.expect_failure(1, &["may not use TLS"]);
    list_hosts(&urls, "node.key").await.expect_failure(1, &["certificates", "node.key"]);
    list_hosts(&format!("{misnamed_url},{urls}"), "node-ca.pem").await.expect_text();

    let other_ca = cluster.get_directory().join("other-ca.pem");
    cluster.set_node_setting("host-1", "tls_ca_file", other_ca.to_str().unwrap());
    cluster.kill_node("host-1").await.unwrap();
    cluster.restart_node("host-1").unwrap();
    wait_until("the host logs the cause", async || {
        cluster.read_log("host-1").contains("UnknownIssuer")
    })
    .await;
}

#[tokio::test]
async fn certificates_and_their_ca_rotate_on_sighup() {
    let cluster = TestCluster::start().await;
    let mut sandbox = Sandbox::create(&restart_with_tls(&cluster).await, "s").await;
    let directory = cluster.get_directory();
    write_certificates(directory, "new", "127.0.0.1");
    let read_file = |name| fs::read_to_string(directory.join(name)).unwrap();
    let write_file = |name, text| fs::write(directory.join(name), text).unwrap();
    let reload_all = async || {
        for id in REPLICA_IDS.into_iter().chain(HOST_IDS) {
            cluster.reload_and_wait(id, "credentials reloaded").await;
        }
    };
    write_file("old-ca.pem", read_file("node-ca.pem"));
    write_file("node-ca.pem", read_file("old-ca.pem") + &read_file("new-ca.pem"));
    reload_all().await;

    let url = get_tls_url(&cluster, "host-1");
    let connect = async |ca| check_ready(&create_trusting_runtime(&directory.join(ca)), &url).await;
    write_file("node.pem", read_file("new.pem"));
    cluster.reload_and_wait("host-1", "reload failed").await;
    connect("old-ca.pem").await.unwrap();

    write_file("node.key", read_file("new.key"));
    reload_all().await;
    write_file("node-ca.pem", read_file("new-ca.pem"));
    reload_all().await;
    assert!(matches!(connect("old-ca.pem").await, Err(TransportError::Insecure(_))));

    let coordinator_urls = REPLICA_IDS.map(|id| get_tls_url(&cluster, id)).to_vec();
    let config = ClientConfig { coordinator_urls, ..cluster.create_client_config() };
    let runtime = create_trusting_runtime(&directory.join("new-ca.pem"));
    sandbox.set_client(&Client::new(runtime, config).unwrap());
    sandbox.evict().await;
    sandbox.verify().await;
}

#[test]
fn plaintext_off_loopback_needs_a_flag() {
    let directory = tempfile::tempdir().unwrap();
    let reservation = PortReservation::new(0).unwrap();
    let local = format!("http://{}", reservation.address());
    let remote = local.replace("127.0.0.1", NON_LOOPBACK_ADDRESS);
    let host = "host --id h --data-dir data --listen 127.0.0.1:0";
    let local_host = format!("{host} --s3-endpoint {local} --coordinators {local}");
    let cases = [
        (format!("{host} --s3-endpoint {local} --coordinators {remote}"), "--allow-plaintext"),
        (format!("{host} --s3-endpoint {remote} --coordinators {local}"), "--s3-allow-plaintext"),
        (format!("{local_host} --advertise-url {remote}"), "--allow-plaintext"),
        (format!("{local_host} --tls-key-file key"), "must be set together"),
        ("store --data-dir data --listen 0.0.0.0:0".to_owned(), "--tls-certificate-file"),
        (format!("fleet hosts --coordinators {remote}"), "--allow-plaintext"),
    ];
    for (arguments, expected) in cases {
        let secrets = ["HOST_TOKEN", "API_TOKEN", "STORE_ADMIN_TOKEN", "S3_SECRET_KEY"]
            .map(|name| (format!("SANDPLANE_{name}"), "host.h.0123456789abcdef"));
        run_command(create_command(&arguments).current_dir(&directory).envs(secrets))
            .expect_failure(1, &[expected]);
    }
}

#[tokio::test]
async fn the_transport_sends_plaintext_off_loopback_only_if_permitted() {
    let listener = sandplane_runtime_tokio::bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("http://{NON_LOOPBACK_ADDRESS}:{}", listener.local_addr().unwrap().port());
    let router = axum::Router::new().fallback("ok");
    tokio::spawn(sandplane_runtime_tokio::serve(listener, router, std::future::pending()));
    assert!(matches!(check_ready(&create_runtime(), &url).await, Err(TransportError::Insecure(_))));
    let transport = HttpTransport::new(TransportConfig { ca_file: None, allows_plaintext: true });
    let runtime = create_runtime_with_transport(Arc::new(transport.unwrap()));
    assert_eq!(check_ready(&runtime, &url).await, Ok(true));
}
