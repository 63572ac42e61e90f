//! A cluster in a temporary directory.

use std::fs;
use std::ops::Deref;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use bytesize::ByteSize;
use sandplane_client::{Client, ClientConfig};
use sandplane_lifecycle::{CheckpointPolicy, HostId};
use sandplane_local_cluster::{BUCKET, ClusterOptions, LocalCluster, find_vm_pids};
use sandplane_local_store::{AdminClient, get_object_path};
use sandplane_protocol::json::read_body;
use sandplane_runtime::{Body, ObjectStore};
use sandplane_runtime_tokio::{S3Store, create_runtime};
use sandplane_throttle::StoreProfile;
use tempfile::TempDir;

use super::{CommandResult, PROGRAM, WAIT_TIMEOUT, create_command, run_command, wait_until};

const LOG_TAIL_LINES: usize = 40;

pub(crate) struct TestCluster {
    pub(crate) client: Client,
    cluster: LocalCluster,
    directory: TempDir,
}

impl TestCluster {
    /// Starts a cluster with 2 hosts, the default timeouts and an unthrottled store.
    pub(crate) async fn start() -> Self {
        Self::start_with(|_| {}).await
    }

    pub(crate) async fn start_with(configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        Self::start_in(tempfile::tempdir().unwrap(), configure).await
    }

    /// Starts a cluster that saves a session only on request. The caller states why it needs that.
    pub(crate) async fn start_without_checkpoints(
        configure: impl FnOnce(&mut ClusterOptions),
    ) -> Self {
        Self::start_with(|options| {
            options.set_checkpoint_policy(CheckpointPolicy::DISABLED);
            configure(options);
        })
        .await
    }

    /// Starts a cluster whose hosts read back, and repair no object from their caches.
    pub(crate) async fn start_without_repairs() -> Self {
        Self::start_with(|options| options.host_settings.extend(toml::toml! { read_back = true }))
            .await
    }

    /// Starts a cluster on the nodes' data in `directory`.
    pub(crate) async fn start_in(
        directory: TempDir,
        configure: impl FnOnce(&mut ClusterOptions),
    ) -> Self {
        let mut options =
            ClusterOptions { host_count: 2, ..ClusterOptions::new(PROGRAM, directory.path()) };
        configure(&mut options);
        let cluster = LocalCluster::start(&options).await.unwrap();
        let config = create_client_config(&cluster);
        Self { client: Client::new(create_runtime(), config).unwrap(), cluster, directory }
    }

    pub(crate) fn create_client_config(&self) -> ClientConfig {
        create_client_config(&self.cluster)
    }

    pub(crate) fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub(crate) fn get_other_host(&self, host: &HostId) -> HostId {
        let hosts = self.get_description().hosts;
        hosts.iter().find(|it| it.id != host.as_str()).unwrap().id.parse().unwrap()
    }

    pub(crate) fn list_vm_pids(&self, host: &HostId) -> Vec<u32> {
        find_vm_pids(&self.get_node(host.as_str()).unwrap().data_dir).unwrap()
    }

    /// Kills a host's agent and VMs, and removes its directory.
    pub(crate) async fn destroy_host(&self, host: &HostId) {
        self.kill_node(host.as_str()).await.unwrap();
        self.kill_vms(host.as_str()).await.unwrap();
        fs::remove_dir_all(self.get_node(host.as_str()).unwrap().data_dir).unwrap();
    }

    pub(crate) async fn restart_and_wait(&self, id: &str) {
        self.restart_node(id).unwrap();
        self.wait_for_node(id).await.unwrap();
    }

    /// Sends SIGHUP to a node, and waits until it logs `message` once more.
    pub(crate) async fn reload_and_wait(&self, id: &str, message: &str) {
        let count_messages = || self.read_log(id).matches(message).count();
        let previous_count = count_messages();
        self.reload_node(id).unwrap();
        wait_until(message, async || count_messages() > previous_count).await;
    }

    /// Sets a key of the configuration file that a node reads at its next start.
    pub(crate) fn set_node_setting(&self, id: &str, key: &str, value: impl Into<toml::Value>) {
        let path = self.get_node(id).unwrap().data_dir.with_file_name("config.toml");
        let mut settings: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        settings.insert(key.to_owned(), value.into());
        fs::write(path, settings.to_string()).unwrap();
    }

    pub(crate) fn read_log(&self, id: &str) -> String {
        fs::read_to_string(self.get_node(id).unwrap().log_file).unwrap()
    }

    /// Returns the value of a coordinator's metric that has no labels.
    pub(crate) async fn read_metric(&self, id: &str, name: &str) -> u64 {
        let (url, token) = (self.get_node(id).unwrap().url, self.get_description().api_token);
        let response = send_request(&url, "GET /metrics", Some(token.expose_secret()), "").await;
        let text = std::str::from_utf8(response.body()).unwrap();
        let prefix = format!("sandplane_{name} ");
        text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
    }

    pub(crate) async fn find_leader(&self) -> String {
        let mut leader = None;
        wait_until("there is a leader", async || {
            leader = self.client.get_cluster().await.unwrap().leader;
            leader.is_some()
        })
        .await;
        leader.unwrap().to_string()
    }

    fn create_admin(&self) -> AdminClient {
        self.get_description().create_store_admin(create_runtime()).unwrap()
    }

    pub(crate) async fn set_upload_bandwidth(&self, upload_bandwidth: Option<ByteSize>) {
        let profile = StoreProfile { upload_bandwidth, ..StoreProfile::default() };
        self.create_admin().set_profile(&profile).await.unwrap();
    }

    pub(crate) async fn get_uploaded_bytes(&self) -> u64 {
        self.create_admin().get_counters().await.unwrap().uploaded_bytes
    }

    /// Returns the file and the length of each object whose key contains `pattern`.
    pub(crate) async fn list_objects(&self, pattern: &str) -> Vec<(PathBuf, u64)> {
        let description = self.get_description();
        let store = S3Store::new(description.read_s3_config().unwrap()).unwrap();
        let page = store.list("", None).await.unwrap();
        assert_eq!(page.next_token, None);
        let objects = page.objects.into_iter().filter(|object| object.key.contains(pattern));
        objects
            .map(|it| {
                (
                    get_object_path(&description.store.as_ref().unwrap().data_dir, BUCKET, &it.key),
                    it.length,
                )
            })
            .collect()
    }

    /// Sends one request with the API token to the first coordinator.
    pub(crate) async fn call_api(
        &self,
        request_line: &str,
        body: impl Into<Bytes>,
    ) -> http::Response<Bytes> {
        let description = self.get_description();
        let token = Some(description.api_token.expose_secret());
        send_request(&description.coordinators[0].url, request_line, token, body).await
    }

    /// Runs a client command of the binary against this cluster.
    pub(crate) fn run_cli(&self, arguments: &str) -> CommandResult {
        let mut command = create_command(arguments);
        run_command(
            command
                .current_dir(self.get_directory())
                .env("SANDPLANE_CLUSTER", self.get_directory()),
        )
    }

    /// Fails if a node has exited by itself.
    pub(crate) fn assert_nodes_running(&self) {
        assert_eq!(self.reap_exited_nodes().unwrap(), []);
    }
}

fn create_client_config(cluster: &LocalCluster) -> ClientConfig {
    ClientConfig {
        timeout: WAIT_TIMEOUT,
        transfer_timeout: WAIT_TIMEOUT,
        attempt_timeout: WAIT_TIMEOUT,
        ..cluster.get_description().create_client_config()
    }
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return self.assert_nodes_running();
        }
        for node in self.get_description().list_nodes() {
            let log = fs::read_to_string(&node.log_file).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            let tail = &lines[lines.len().saturating_sub(LOG_TAIL_LINES)..];
            eprintln!("--- log of node {}\n{}", node.id, tail.join("\n"));
        }
    }
}

/// Sends `request_line`, a method and a path, once.
pub(crate) async fn send_request(
    base_url: &str,
    request_line: &str,
    token: Option<&str>,
    body: impl Into<Bytes>,
) -> http::Response<Bytes> {
    let (method, path) = request_line.split_once(' ').unwrap();
    let mut request = http::Request::builder().method(method).uri(format!("{base_url}{path}"));
    if let Some(token) = token {
        request = request.header("authorization", format!("Bearer {token}"));
    }
    let request = request.body(Body::from(body.into())).unwrap();
    let response = tokio::time::timeout(WAIT_TIMEOUT, create_runtime().send(request)).await;
    let (head, body) =
        response.unwrap().unwrap_or_else(|error| panic!("{request_line}: {error}")).into_parts();
    http::Response::from_parts(head, read_body(body, usize::MAX).await.unwrap())
}
