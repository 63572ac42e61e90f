//! Reserves the ports, and writes the secrets and each node's configuration file.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;

use humantime::format_duration;
use sandplane_runtime_tokio::S3Config;
use tokio::net::TcpSocket;
use toml::{Table, toml};

use crate::description::FORMAT_VERSION;
use crate::error::describe_io_error;
use crate::files::{create_secret_file, read_token_file, read_token_set, replace_file};
use crate::{
    BUCKET, ClusterDescription, ClusterError, ClusterOptions, NodeDescription, REGION,
    STORE_ACCESS_KEY_ID, STORE_ID, StoreAccess,
};

const COORDINATOR_COUNT: usize = 3;
/// Stays after the first start with an external store.
const EXTERNAL_SECRET_KEY_PATH: &str = "secrets/external-s3-secret-key";

/// A socket that is bound with `SO_REUSEADDR` and does not listen.
///
/// Linux lets a node bind and listen on the same port, but never assigns the port to another
/// socket automatically. Connections are refused while the node is down.
#[derive(Debug)]
pub struct PortReservation {
    _socket: TcpSocket,
    address: SocketAddr,
}

impl PortReservation {
    /// Reserves `port` on 127.0.0.1, or any free port if it is 0.
    pub fn new(port: u16) -> Result<Self, ClusterError> {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        let reserve = || {
            let socket = TcpSocket::new_v4()?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            Ok(Self { address: socket.local_addr()?, _socket: socket })
        };
        reserve().map_err(describe_io_error("bind", address))
    }

    /// Returns the reserved address.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    fn get_url(&self) -> String {
        format!("http://{}", self.address)
    }
}

/// Reserves one port for each coordinator, the store and each host, in this order.
pub(crate) fn reserve_ports(
    options: &ClusterOptions,
) -> Result<Vec<PortReservation>, ClusterError> {
    let port_count = COORDINATOR_COUNT + 1 + usize::from(options.host_count);
    let reserve = |index| {
        let port = if options.port == 0 { 0 } else { usize::from(options.port) + index };
        PortReservation::new(u16::try_from(port).map_err(|_| {
            let first_port = options.port;
            ClusterError::Invalid(format!(
                "port {first_port} leaves no room for {port_count} ports"
            ))
        })?)
    };
    (0..port_count).map(reserve).collect()
}

/// Returns whether the cluster in `root` has ever been started with an external store. Otherwise
/// its local store is known to be the right one, even if it is empty.
pub fn has_used_external_store(root: &Path) -> Result<bool, ClusterError> {
    Ok(root.join(EXTERNAL_SECRET_KEY_PATH).try_exists()?)
}

/// Writes all configuration below the absolute path `root`. Every `pid` of the result is 0.
pub(crate) fn write_configuration(
    options: &ClusterOptions,
    root: &Path,
    ports: &[PortReservation],
) -> Result<ClusterDescription, ClusterError> {
    let create_secret = |name| {
        let path = root.join("secrets").join(name);
        create_secret_file(&path)?;
        convert_path(&path)
    };
    let api_token_file = create_secret("api-token")?;
    let client_token_file = create_secret("client-token")?;
    let metrics_token_file = create_secret("metrics-token")?;
    let node_token_file = create_secret("node-token")?;
    let (coordinator_ports, store_port) = (&ports[..COORDINATOR_COUNT], &ports[COORDINATOR_COUNT]);

    let store_access = write_store_secrets(options, root, store_port)?;
    let bucket_settings = toml! {
        s3_bucket = (store_access.bucket.as_str())
        s3_access_key_id = (store_access.access_key_id.as_str())
        s3_secret_key_file = (convert_path(&store_access.secret_key_file)?)
    };
    let write_node = |command: &str, id: &str, port: &PortReservation, mut settings: Table| {
        let name = if command == "coordinator" { format!("{command}-{id}") } else { id.to_owned() };
        // The `data` suffix keeps one node's path from being a prefix of another's.
        let directory = root.join("nodes").join(name);
        let (data_dir, config_file) = (directory.join("data"), directory.join("config.toml"));
        settings.extend(bucket_settings.clone());
        settings.extend(toml! {
            listen = (port.address.to_string())
            data_dir = (convert_path(&data_dir)?)
        });
        replace_file(&config_file, &settings.to_string())?;
        let program = options.store_program.as_ref().filter(|_| command == "store");
        let program = convert_path(&std::path::absolute(program.unwrap_or(&options.program))?)?;
        let argv =
            [&program, command, "--config", &convert_path(&config_file)?, "--ignore-environment"];
        Ok::<_, ClusterError>(NodeDescription {
            id: id.to_owned(),
            url: port.get_url(),
            pid: 0,
            data_dir,
            argv: argv.map(str::to_owned).into(),
            log_file: directory.join("node.log"),
        })
    };

    let write_store = || {
        let profile_file = root.join("nodes/store/profile.toml");
        let profile = toml::to_string(&options.store_profile)
            .map_err(|error| ClusterError::Invalid(format!("invalid store profile: {error}")))?;
        replace_file(&profile_file, &profile)?;
        let store_settings = toml! {
            store_admin_token_file = (convert_path(&store_access.admin_token_file)?)
            profile_file = (convert_path(&profile_file)?)
        };
        write_node("store", STORE_ID, store_port, store_settings)
    };
    let store = options.external_store.is_none().then(write_store).transpose()?;

    let create_url = |source: Option<&str>, target: &str, port: &PortReservation| {
        let Some(factory) = &options.proxy_factory else { return Ok(port.get_url()) };
        factory.create_proxy(source, target, port.address).map(|it| format!("http://{it}"))
    };
    let create_member_settings = |id: &str| {
        let coordinator_urls = (1..)
            .zip(coordinator_ports)
            .map(|(number, port)| create_url(Some(id), &number.to_string(), port))
            .collect::<Result<Vec<_>, _>>()?;
        let s3_endpoint = match store {
            Some(_) => create_url(Some(id), STORE_ID, store_port)?,
            None => store_access.endpoint.clone(),
        };
        let mut settings = toml! {
            coordinators = (coordinator_urls)
            metrics_token_file = (metrics_token_file.as_str())
            s3_endpoint = s3_endpoint
            s3_virtual_hosted = (store_access.is_virtual_hosted)
            s3_region = (store_access.region.as_str())
            // The caller has chosen the endpoint.
            s3_allow_plaintext = (options.external_store.is_some())
        };
        if let Some(ca_file) = &store_access.ca_file {
            settings.insert("s3_ca_file".to_owned(), convert_path(ca_file)?.into());
        }
        Ok::<_, ClusterError>(settings)
    };
    let timeouts = options.timeouts;
    let accepts_empty_store = accepts_empty_store(options, root)?;
    let coordinators = (1_i64..).zip(coordinator_ports).map(|(id, port)| {
        let mut settings = toml! {
            id = (id)
            operator_token_file = (api_token_file.as_str())
            client_token_file = (client_token_file.as_str())
            node_token_file = (node_token_file.as_str())
            idle_timeout = (format_duration(timeouts.idle_timeout).to_string())
            suspect_timeout = (format_duration(timeouts.suspect_timeout).to_string())
            lease_duration = (format_duration(timeouts.lease_duration).to_string())
            host_lost_timeout = (format_duration(timeouts.host_lost_timeout).to_string())
        };
        if accepts_empty_store {
            settings.insert("abandon_timeline".to_owned(), "none".into());
        }
        settings.extend(create_member_settings(&id.to_string())?);
        settings.extend(options.coordinator_settings.clone());
        write_node("coordinator", &id.to_string(), port, settings)
    });
    let hosts = (1..).zip(&ports[COORDINATOR_COUNT + 1..]).map(|(number, port)| {
        let id = format!("host-{number}");
        let host_token_file = root.join(format!("secrets/{id}-token"));
        write_host_tokens(node_token_file.as_ref(), &id, &host_token_file)?;
        let mut settings = toml! {
            id = (id.as_str())
            host_token_file = (convert_path(&host_token_file)?)
            advertise_url = (create_url(None, &id, port)?)
        };
        if let Some(index) = u16::checked_rem(number - 1, options.zone_count) {
            settings.insert("zone".to_owned(), format!("zone-{}", index + 1).into());
        }
        settings.extend(create_member_settings(&id)?);
        settings.extend(options.host_settings.clone());
        write_node("host", &id, port, settings)
    });

    Ok(ClusterDescription {
        version: FORMAT_VERSION,
        api_token: read_token_file(api_token_file.as_ref())?,
        client_token: read_token_file(client_token_file.as_ref())?,
        coordinators: coordinators.collect::<Result<_, _>>()?,
        hosts: hosts.collect::<Result<_, _>>()?,
        store,
        store_access,
        router: None,
    })
}

fn write_host_tokens(node_token_file: &Path, id: &str, path: &Path) -> Result<(), ClusterError> {
    let id = id.parse().expect("`host-N` is a valid host id");
    let tokens = read_token_set(node_token_file)?.derive_host_tokens(&id).to_vec();
    let lines: Vec<_> = tokens.iter().map(|token| token.expose_secret()).collect();
    replace_file(path, &(lines.join("\n") + "\n"))
}

/// An external store's secret key is copied to a file, because nodes ignore the environment.
fn write_store_secrets(
    options: &ClusterOptions,
    root: &Path,
    store_port: &PortReservation,
) -> Result<StoreAccess, ClusterError> {
    let local_access = StoreAccess {
        endpoint: store_port.get_url(),
        region: REGION.to_owned(),
        bucket: BUCKET.to_owned(),
        access_key_id: STORE_ACCESS_KEY_ID.to_owned(),
        secret_key_file: root.join("secrets/s3-secret-key"),
        ca_file: None,
        is_virtual_hosted: false,
        admin_token_file: root.join("secrets/store-admin-token"),
    };
    create_secret_file(&local_access.admin_token_file)?;
    let Some(S3Config {
        endpoint, bucket, region, credentials, ca_file, is_virtual_hosted, ..
    }) = options.external_store.clone()
    else {
        return create_secret_file(&local_access.secret_key_file).map(|()| local_access);
    };
    let endpoint =
        endpoint.ok_or(ClusterError::Invalid("external_store has no endpoint".to_owned()))?;
    let credentials = credentials
        .get_static_key()
        .ok_or(ClusterError::Invalid("a local cluster needs static S3 credentials".to_owned()))?;
    let secret_key_file = root.join(EXTERNAL_SECRET_KEY_PATH);
    replace_file(&secret_key_file, &credentials.secret_access_key)?;
    let access_key_id = credentials.access_key_id.clone();
    let ca_file = ca_file.map(std::path::absolute).transpose()?;
    Ok(StoreAccess {
        endpoint,
        region,
        bucket,
        ca_file,
        is_virtual_hosted,
        access_key_id,
        secret_key_file,
        ..local_access
    })
}

/// Converts `path` to text, which TOML and JSON require.
pub(crate) fn convert_path(path: &Path) -> Result<String, ClusterError> {
    let text = path.to_str().map(str::to_owned);
    text.ok_or_else(|| ClusterError::Invalid(format!("the path {path:?} is not valid UTF-8")))
}

/// Returns whether the cluster in `root` gives up what its store lacks.
pub(crate) fn accepts_empty_store(
    options: &ClusterOptions,
    root: &Path,
) -> Result<bool, ClusterError> {
    Ok(options.accepts_empty_store.unwrap_or(!has_used_external_store(root)?))
}
