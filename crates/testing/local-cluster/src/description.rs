//! The content of `cluster.json`.

use std::path::{Path, PathBuf};

use sandplane_client::ClientConfig;
use sandplane_local_store::AdminClient;
use sandplane_protocol::Token;
use sandplane_runtime::Runtime;
use sandplane_runtime_tokio::{S3Config, S3Credentials};
use serde::{Deserialize, Serialize};

use crate::files::{read_token_file, replace_file};
use crate::{ClusterError, read_secret_file, read_text_file};

pub(crate) const FILE_NAME: &str = "cluster.json";
pub(crate) const FORMAT_VERSION: u32 = 1;
const MAX_FILE_BYTES: u64 = 16 << 20;

/// The addresses, processes and credentials of a running local cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterDescription {
    /// Version of this format.
    pub version: u32,
    /// Bearer token of the API.
    pub api_token: Token,
    /// Bearer token of the session routes only.
    pub client_token: Token,
    /// The coordinator replicas, with ids `1` to `3`.
    pub coordinators: Vec<NodeDescription>,
    /// The hosts, with ids `host-1` and up.
    pub hosts: Vec<NodeDescription>,
    /// The local store, with id `store`. `None` if the cluster uses an external one.
    pub store: Option<NodeDescription>,
    /// How to reach the object store.
    pub store_access: StoreAccess,
    /// The router, with id `router`, if the cluster is the first cell of a region.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub router: Option<NodeDescription>,
}

/// One node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeDescription {
    /// Unique among all nodes.
    pub id: String,
    /// Base URL.
    pub url: String,
    /// The process that the launcher last started for this node.
    pub pid: u32,
    /// The node's state. Nothing else is needed from it to restart the node.
    pub data_dir: PathBuf,
    /// The command that starts the node.
    pub argv: Vec<String>,
    /// Receives the node's standard error.
    pub log_file: PathBuf,
}

/// The address, bucket and credentials of the object store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreAccess {
    /// Base URL of the S3 service.
    pub endpoint: String,
    /// The region that requests are signed for.
    pub region: String,
    /// The bucket that holds the snapshots.
    pub bucket: String,
    /// Whether requests name the bucket in their host name.
    #[serde(default)]
    pub is_virtual_hosted: bool,
    /// The S3 access key id.
    pub access_key_id: String,
    /// Holds the S3 secret access key.
    pub secret_key_file: PathBuf,
    /// Holds the CA certificates of the S3 service, unless they are the system's.
    pub ca_file: Option<PathBuf>,
    /// Holds the bearer token of the local store's admin routes.
    pub admin_token_file: PathBuf,
}

impl ClusterDescription {
    /// Reads `path`, which is a `cluster.json` or the directory that holds it.
    pub fn read(path: &Path) -> Result<Self, ClusterError> {
        let path = if path.is_dir() { path.join(FILE_NAME) } else { path.to_owned() };
        let invalid = |reason| ClusterError::Invalid(format!("{}: {reason}", path.display()));
        let description: Self = serde_json::from_str(&read_text_file(&path, MAX_FILE_BYTES)?)
            .map_err(|error| invalid(error.to_string()))?;
        if description.version != FORMAT_VERSION {
            return Err(invalid(format!("unsupported version {}", description.version)));
        }
        Ok(description)
    }

    pub(crate) fn write(&self, data_dir: &Path) -> Result<(), ClusterError> {
        let json = serde_json::to_string_pretty(self).map_err(std::io::Error::from)?;
        replace_file(&data_dir.join(FILE_NAME), &(json + "\n"))
    }

    /// Returns the store, the coordinators, the hosts and the router, in this order.
    pub fn list_nodes(&self) -> impl Iterator<Item = &NodeDescription> {
        self.store.iter().chain(&self.coordinators).chain(&self.hosts).chain(&self.router)
    }

    pub(crate) fn list_nodes_mut(&mut self) -> impl Iterator<Item = &mut NodeDescription> {
        self.store
            .iter_mut()
            .chain(&mut self.coordinators)
            .chain(&mut self.hosts)
            .chain(&mut self.router)
    }

    /// Returns the node `id`.
    pub fn get_node(&self, id: &str) -> Result<&NodeDescription, ClusterError> {
        let node = self.list_nodes().find(|node| node.id == id);
        node.ok_or_else(|| ClusterError::UnknownNode(id.to_owned()))
    }

    /// Returns a client configuration with every coordinator and the default timeouts.
    pub fn create_client_config(&self) -> ClientConfig {
        let urls = self.coordinators.iter().map(|node| node.url.clone()).collect();
        ClientConfig::new(urls, self.api_token.clone())
    }

    /// Returns the configuration of an S3 client for the store.
    pub fn read_s3_config(&self) -> Result<S3Config, ClusterError> {
        let StoreAccess { endpoint, region, bucket, access_key_id, secret_key_file, .. } =
            &self.store_access;
        let credentials = S3Credentials::new(access_key_id, read_secret_file(secret_key_file)?);
        let config = S3Config::new(Some(endpoint.clone()), bucket, credentials);
        Ok(S3Config {
            region: region.clone(),
            is_virtual_hosted: self.store_access.is_virtual_hosted,
            ca_file: self.store_access.ca_file.clone(),
            ..config
        })
    }

    /// Returns the local store, or an error if the cluster uses an external one.
    pub fn get_local_store(&self) -> Result<&NodeDescription, ClusterError> {
        self.store.as_ref().ok_or_else(|| {
            let endpoint = &self.store_access.endpoint;
            ClusterError::Invalid(format!("the cluster has no local store; it uses {endpoint}"))
        })
    }

    /// Returns a client that reads and changes the local store's throttle.
    pub fn create_store_admin(&self, runtime: Runtime) -> Result<AdminClient, ClusterError> {
        let token = read_token_file(&self.store_access.admin_token_file)?;
        Ok(AdminClient::new(runtime, self.get_local_store()?.url.clone(), token))
    }
}
