//! Flags and value parsers that several commands share.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use clap::Args;
use sandplane_client::{Client, ClientConfig, parse_base_url};
pub(crate) use sandplane_lifecycle::parse_duration;
use sandplane_lifecycle::{TenantName, Timeouts};
use sandplane_local_cluster::{
    BUCKET, ClusterDescription, ClusterError, REGION, STORE_ACCESS_KEY_ID, get_cell_directory,
    read_secret_file,
};
use sandplane_protocol::{Token, TokenSet};
use sandplane_runtime::Runtime;
use sandplane_runtime_tokio::{
    S3Config, S3Credentials, create_runtime_with_transport, is_plaintext_off_loopback,
};
use sandplane_throttle::{Latency, StoreProfile};

use crate::network_arguments::TransportArguments;

/// Where `dev` keeps its files, and where client commands look for `cluster.json`.
pub(crate) const DEFAULT_CLUSTER_DIRECTORY: &str = "sandplane-data";

pub(crate) const API_TOKEN: Secret =
    Secret { flag: "--api-token-file", variable: "SANDPLANE_API_TOKEN" };
pub(crate) const OPERATOR_TOKEN: Secret =
    Secret { flag: "--operator-token-file", variable: "SANDPLANE_OPERATOR_TOKEN" };
pub(crate) const CLIENT_TOKEN: Secret =
    Secret { flag: "--client-token-file", variable: "SANDPLANE_CLIENT_TOKEN" };
pub(crate) const GATEWAY_KEY: Secret =
    Secret { flag: "--gateway-key-file", variable: "SANDPLANE_GATEWAY_KEY" };
pub(crate) const METRICS_TOKEN: Secret =
    Secret { flag: "--metrics-token-file", variable: "SANDPLANE_METRICS_TOKEN" };
pub(crate) const HOST_TOKEN: Secret =
    Secret { flag: "--host-token-file", variable: "SANDPLANE_HOST_TOKEN" };
pub(crate) const NODE_TOKEN: Secret =
    Secret { flag: "--node-token-file", variable: "SANDPLANE_NODE_TOKEN" };
pub(crate) const STORE_ADMIN_TOKEN: Secret =
    Secret { flag: "--store-admin-token-file", variable: "SANDPLANE_STORE_ADMIN_TOKEN" };
const S3_SECRET_KEY: Secret =
    Secret { flag: "--s3-secret-key-file", variable: "SANDPLANE_S3_SECRET_KEY" };
pub(crate) const SECRET_VARIABLES: [&str; 9] = [
    GATEWAY_KEY.variable,
    API_TOKEN.variable,
    OPERATOR_TOKEN.variable,
    CLIENT_TOKEN.variable,
    METRICS_TOKEN.variable,
    HOST_TOKEN.variable,
    NODE_TOKEN.variable,
    STORE_ADMIN_TOKEN.variable,
    S3_SECRET_KEY.variable,
];

/// A secret comes from a file or from the environment, never from the command line.
pub(crate) struct Secret {
    flag: &'static str,
    variable: &'static str,
}

impl Secret {
    /// Reads `file`, or the environment variable if there is none.
    fn read_text(&self, file: Option<&Path>) -> anyhow::Result<String> {
        match (file, std::env::var(self.variable)) {
            (Some(path), _) => read_secret_file(path).context(self.flag),
            (None, Ok(text)) => Ok(text.trim().to_owned()),
            (None, Err(_)) => bail!("{} or {} is required", self.flag, self.variable),
        }
    }

    /// Reads the first token.
    pub(crate) fn read_token(&self, file: Option<&Path>) -> anyhow::Result<Token> {
        Ok(self.read_tokens(file)?.get_primary().expect("a parsed set is not empty"))
    }

    /// Returns an empty set if neither `file` nor the environment variable is set.
    pub(crate) fn read_optional_tokens(&self, file: Option<&Path>) -> anyhow::Result<TokenSet> {
        if file.is_none() && std::env::var_os(self.variable).is_none() {
            return Ok(TokenSet::default());
        }
        self.read_tokens(file)
    }

    /// Reads one token for each line, and at least one.
    pub(crate) fn read_tokens(&self, file: Option<&Path>) -> anyhow::Result<TokenSet> {
        let source = file.map_or(self.variable.to_owned(), |path| path.display().to_string());
        self.read_text(file)?.parse().with_context(|| format!("invalid token in {source}"))
    }
}

/// Parses a byte count such as `4096`, `100MB` (10^8) or `1MiB` (2^20).
pub(crate) fn parse_size(text: &str) -> Result<u64, String> {
    // `ByteSize` parses through `f64`, which would round a large exact count.
    text.parse()
        .or_else(|_| text.parse().map(|size: ByteSize| size.0))
        .map_err(|_| "expected a size such as 4096, 100MB or 2GiB".to_owned())
}

/// Like [`parse_size`], but refuses a value that it would have to round.
pub(crate) fn parse_exact_size(text: &str) -> Result<u64, String> {
    if let Ok(bytes) = text.parse() {
        return Ok(bytes);
    }
    let unit = text.trim_start_matches(|it: char| it.is_ascii_digit() || it == '.');
    let number = &text[..text.len() - unit.len()];
    let (integer, fraction) = number.split_once('.').unwrap_or((number, ""));
    let unit_bytes = parse_size(text).and_then(|_| parse_size(&format!("1{unit}")))?;
    let compute_bytes = || {
        let digits: u128 = format!("{integer}{fraction}").parse().ok()?;
        let scaled = digits.checked_mul(unit_bytes.into())?;
        let divisor = 10u128.checked_pow(fraction.len().try_into().ok()?)?;
        u64::try_from(scaled / divisor).ok().filter(|_| scaled.is_multiple_of(divisor))
    };
    compute_bytes().ok_or_else(|| "expected a whole number of bytes below 2^64".to_owned())
}

pub(crate) fn parse_positive_duration(text: &str) -> Result<Duration, String> {
    Some(parse_duration(text).map_err(|error| error.to_string())?)
        .filter(|it| !it.is_zero())
        .ok_or_else(|| "expected a duration above 0".to_owned())
}

/// Bytes per second; `None` is unlimited.
#[derive(Clone, Copy)]
pub(crate) struct Bandwidth(pub(crate) Option<ByteSize>);

pub(crate) fn parse_bandwidth(text: &str) -> Result<Bandwidth, &'static str> {
    match parse_size(text) {
        Ok(bytes @ 1..) => Ok(Bandwidth(Some(ByteSize(bytes)))),
        _ if text == "unlimited" => Ok(Bandwidth(None)),
        _ => Err("expected bytes per second above 0, such as 100MB, or `unlimited`"),
    }
}

/// Changes to the store's bandwidth and latency.
#[derive(Args)]
pub(crate) struct ThrottleArguments {
    /// Bytes per second of all uploads together, or `unlimited`
    #[arg(long, env = "SANDPLANE_STORE_UPLOAD_BANDWIDTH", value_name = "SIZE", value_parser = parse_bandwidth)]
    pub(crate) store_upload_bandwidth: Option<Bandwidth>,
    /// Bytes per second of all downloads together, or `unlimited`
    #[arg(long, env = "SANDPLANE_STORE_DOWNLOAD_BANDWIDTH", value_name = "SIZE", value_parser = parse_bandwidth)]
    pub(crate) store_download_bandwidth: Option<Bandwidth>,
    /// Bytes per second of each request, or `unlimited`
    #[arg(long, env = "SANDPLANE_STORE_CONNECTION_BANDWIDTH", value_name = "SIZE", value_parser = parse_bandwidth)]
    pub(crate) store_connection_bandwidth: Option<Bandwidth>,
    /// Delay added to each request
    #[arg(long, env = "SANDPLANE_STORE_LATENCY", value_name = "DURATION", value_parser = parse_duration)]
    pub(crate) store_latency: Option<Duration>,
}

impl ThrottleArguments {
    pub(crate) fn is_empty(&self) -> bool {
        let bandwidth = self.store_upload_bandwidth.or(self.store_download_bandwidth);
        bandwidth.or(self.store_connection_bandwidth).is_none() && self.store_latency.is_none()
    }

    /// Returns `profile` with the given values replaced.
    pub(crate) fn update_profile(&self, mut profile: StoreProfile) -> StoreProfile {
        for (field, value) in [
            (&mut profile.upload_bandwidth, self.store_upload_bandwidth),
            (&mut profile.download_bandwidth, self.store_download_bandwidth),
            (&mut profile.connection_bandwidth, self.store_connection_bandwidth),
        ] {
            *field = value.map_or(*field, |bandwidth| bandwidth.0);
        }
        if let Some(latency) = self.store_latency.map(Latency::Constant) {
            (profile.get_latency, profile.put_latency) = (latency, latency);
        }
        profile
    }
}

/// The cluster's timeouts.
#[derive(Args)]
pub(crate) struct TimeoutArguments {
    /// Evict a sandbox after this long without activity
    #[arg(long, env = "SANDPLANE_IDLE_TIMEOUT", value_name = "DURATION", value_parser = parse_duration,
        default_value = format_duration(Timeouts::default().idle_timeout))]
    idle_timeout: Duration,
    /// Place no VMs on a host that has been silent for this long
    #[arg(long, env = "SANDPLANE_SUSPECT_TIMEOUT", value_name = "DURATION", value_parser = parse_duration,
        default_value = format_duration(Timeouts::default().suspect_timeout))]
    suspect_timeout: Duration,
    /// A host freezes its VMs after this long without an answer from the coordinators
    #[arg(long, env = "SANDPLANE_LEASE_DURATION", value_name = "DURATION", value_parser = parse_duration,
        default_value = format_duration(Timeouts::default().lease_duration))]
    lease_duration: Duration,
    /// Settle the sessions of a host that has been silent for this long
    #[arg(long, env = "SANDPLANE_HOST_LOST_TIMEOUT", value_name = "DURATION", value_parser = parse_duration,
        default_value = format_duration(Timeouts::default().host_lost_timeout))]
    host_lost_timeout: Duration,
}

impl TimeoutArguments {
    pub(crate) fn get_timeouts(&self) -> anyhow::Result<Timeouts> {
        let &Self { idle_timeout, suspect_timeout, lease_duration, host_lost_timeout } = self;
        let timeouts =
            Timeouts { idle_timeout, suspect_timeout, lease_duration, host_lost_timeout };
        timeouts.validate()?;
        Ok(timeouts)
    }
}

pub(crate) fn format_duration(duration: Duration) -> String {
    humantime::format_duration(duration).to_string()
}

/// A bucket and its credentials.
#[derive(Args)]
pub(crate) struct BucketArguments {
    /// Bucket that holds the snapshots
    #[arg(long, env = "SANDPLANE_S3_BUCKET", value_name = "NAME", default_value = BUCKET)]
    pub(crate) s3_bucket: String,
    /// S3 access key id
    #[arg(long, env = "SANDPLANE_S3_ACCESS_KEY_ID", value_name = "ID", default_value = STORE_ACCESS_KEY_ID)]
    s3_access_key_id: String,
    /// File with the S3 secret access key; or set SANDPLANE_S3_SECRET_KEY
    #[arg(long, env = "SANDPLANE_S3_SECRET_KEY_FILE", value_name = "FILE")]
    s3_secret_key_file: Option<PathBuf>,
}

impl BucketArguments {
    pub(crate) fn read_credentials(&self) -> anyhow::Result<S3Credentials> {
        let secret_key = S3_SECRET_KEY.read_text(self.s3_secret_key_file.as_deref())?;
        Ok(S3Credentials::new(&self.s3_access_key_id, secret_key))
    }
}

/// An S3 service.
#[derive(Args)]
pub(crate) struct S3Arguments {
    /// Base URL of the S3 service
    #[arg(long, env = "SANDPLANE_S3_ENDPOINT", value_name = "URL", value_parser = parse_base_url)]
    pub(crate) s3_endpoint: Option<String>,
    /// Region that S3 requests are signed for
    #[arg(long, env = "SANDPLANE_S3_REGION", value_name = "NAME", default_value = REGION)]
    s3_region: String,
    /// PEM file with the CA certificates that verify the S3 service [default: the system's]
    #[arg(long, env = "SANDPLANE_S3_CA_FILE", value_name = "FILE")]
    s3_ca_file: Option<PathBuf>,
    /// Permit an http:// --s3-endpoint other than loopback; snapshots are exposed
    #[arg(long, env = "SANDPLANE_S3_ALLOW_PLAINTEXT")]
    s3_allow_plaintext: bool,
    /// Name the bucket in the host name of each request, as BUCKET.HOST, instead of its path
    #[arg(long, env = "SANDPLANE_S3_VIRTUAL_HOSTED")]
    s3_virtual_hosted: bool,
    #[command(flatten)]
    bucket: BucketArguments,
    #[command(flatten)]
    credentials: crate::credential_arguments::CredentialArguments,
}

impl S3Arguments {
    pub(crate) fn read_config(&self) -> anyhow::Result<S3Config> {
        let endpoint = self.s3_endpoint.clone().context("--s3-endpoint is required")?;
        ensure!(
            self.s3_allow_plaintext || !is_plaintext_off_loopback(&endpoint.parse()?),
            "--s3-endpoint is the plaintext URL {endpoint}; use https:// or set --s3-allow-plaintext"
        );
        let source =
            self.credentials.create_source(&self.s3_region, || self.bucket.read_credentials())?;
        let config = S3Config::new(Some(endpoint), &self.bucket.s3_bucket, source);
        Ok(S3Config {
            is_virtual_hosted: self.s3_virtual_hosted,
            region: self.s3_region.clone(),
            ca_file: self.s3_ca_file.clone(),
            ..config
        })
    }
}

/// How a client command finds the cluster.
#[derive(Args)]
#[command(next_help_heading = "Connection")]
pub(crate) struct ConnectionArguments {
    /// The cluster.json of `sandplane dev`, or its directory [default, except for bench: sandplane-data]
    #[arg(
        long,
        global = true,
        visible_alias = "data-dir",
        env = "SANDPLANE_CLUSTER",
        value_name = "PATH"
    )]
    cluster: Option<PathBuf>,
    /// Comma-separated base URLs of the coordinators, instead of --cluster
    #[arg(long, global = true, env = "SANDPLANE_COORDINATORS", value_name = "URLS", value_delimiter = ',', value_parser = parse_base_url)]
    pub(crate) coordinators: Vec<String>,
    /// File with an operator or client token or an API key for --coordinators; or set SANDPLANE_API_TOKEN
    #[arg(long, global = true, env = "SANDPLANE_API_TOKEN_FILE", value_name = "FILE")]
    api_token_file: Option<PathBuf>,
    /// Act as this tenant; needs an operator token or a gateway key
    #[arg(long, global = true, env = "SANDPLANE_TENANT", value_name = "NAME")]
    pub(crate) tenant: Option<TenantName>,
    /// Address only this cell, if the cluster has a router
    #[arg(long, global = true, env = "SANDPLANE_CELL", value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    cell: Option<u8>,
    /// Limit on each request and wait [default: 30s, or 15m while a snapshot is transferred]
    #[arg(long, global = true, env = "SANDPLANE_TIMEOUT", value_name = "DURATION", value_parser = parse_positive_duration)]
    timeout: Option<Duration>,
    #[command(flatten)]
    pub(crate) transport: TransportArguments,
}

impl ConnectionArguments {
    #[cfg(feature = "tools")]
    pub(crate) fn is_cluster_named(&self) -> bool {
        self.cluster.is_some() || !self.coordinators.is_empty()
    }

    pub(crate) fn create_client(&self) -> anyhow::Result<Client> {
        let mut config = self.create_client_config()?;
        if let Some(tenant) = &self.tenant {
            config.api_token = config.api_token.with_tenant(tenant);
        }
        self.connect(config)
    }

    pub(crate) fn create_client_config(&self) -> anyhow::Result<ClientConfig> {
        Ok(if self.coordinators.is_empty() {
            let description = self.read_description()?;
            let mut config = description.create_client_config();
            if let Some(router) = description.router.filter(|_| self.cell.is_none()) {
                config.coordinator_urls = vec![router.url];
            }
            config
        } else {
            let suffix = self.cell.map(|number| format!("/cells/{number}")).unwrap_or_default();
            ClientConfig::new(
                self.coordinators.iter().map(|url| format!("{url}{suffix}")).collect(),
                API_TOKEN.read_token(self.api_token_file.as_deref())?,
            )
        })
    }

    /// Like `create_client_config`, but takes the client token of `--cluster`.
    pub(crate) fn create_unprivileged_config(&self) -> anyhow::Result<ClientConfig> {
        let mut config = self.create_client_config()?;
        if self.coordinators.is_empty() {
            config.api_token = self.read_description()?.client_token;
        }
        Ok(config)
    }

    /// Creates a client with `config`, whose timeouts --timeout replaces.
    pub(crate) fn connect(&self, mut config: ClientConfig) -> anyhow::Result<Client> {
        if let Some(timeout) = self.timeout {
            (config.timeout, config.transfer_timeout, config.guest_timeout) =
                (timeout, timeout, timeout);
        }
        Ok(Client::new(self.create_runtime(&config)?, config)?)
    }

    /// Creates a runtime whose transport may connect to the coordinators of `config`.
    pub(crate) fn create_runtime(&self, config: &ClientConfig) -> anyhow::Result<Runtime> {
        self.transport.check_urls("--coordinators", &config.coordinator_urls)?;
        Ok(create_runtime_with_transport(Arc::new(self.transport.create_transport()?)))
    }

    /// Returns the store of `--cluster`, or with `--coordinators` the one that `s3` names.
    pub(crate) fn read_s3_config(&self, s3: &S3Arguments) -> anyhow::Result<S3Config> {
        if self.coordinators.is_empty() {
            return Ok(self.read_description()?.read_s3_config()?);
        }
        s3.read_config()
    }

    pub(crate) fn read_description(&self) -> anyhow::Result<ClusterDescription> {
        let path = self.cluster.as_deref().unwrap_or(Path::new(DEFAULT_CLUSTER_DIRECTORY));
        if let Some(number) = self.cell.filter(|&number| number > 1) {
            let directory = path.parent().filter(|_| path.is_file()).unwrap_or(path);
            return ClusterDescription::read(&get_cell_directory(directory, number))
                .with_context(|| format!("cell {number} is not running"));
        }
        match ClusterDescription::read(path) {
            Err(ClusterError::Io(error)) if error.kind() == io::ErrorKind::NotFound => Err(error)
                .context(
                    "no cluster found; start `sandplane dev`, or set --cluster or --coordinators",
                ),
            result => Ok(result?),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::any::TypeId;

    use clap::{Arg, Command, CommandFactory};

    use super::*;

    fn list_duration_flags(command: &Command) -> Vec<Arg> {
        let is_duration = |arg: &&Arg| arg.get_value_parser().type_id() == TypeId::of::<Duration>();
        let own_flags = command.get_arguments().filter(is_duration).cloned();
        own_flags.chain(command.get_subcommands().flat_map(list_duration_flags)).collect()
    }

    #[test]
    fn exact_size_is_never_rounded() {
        for (text, bytes) in [("7", 7), ("4.1MB", 4_100_000), ("1.5 KiB", 1536), ("+7", 7)] {
            assert_eq!(parse_exact_size(text), Ok(bytes), "{text}");
        }
        assert_eq!(parse_exact_size(&u64::MAX.to_string()), Ok(u64::MAX));
        for text in ["1.5", "1.1KiB", "18446744073709551616", "20EB", "", "KiB", "1.2.3"] {
            parse_exact_size(text).expect_err(text);
        }
    }

    #[test]
    fn every_duration_flag_has_a_limit() {
        let flags = list_duration_flags(&crate::Cli::command());
        assert!(flags.len() >= 20, "{} flags", flags.len());
        for flag in flags {
            let argument = Arg::new("value").value_parser(flag.get_value_parser().clone());
            let command = Command::new("test").arg(argument);
            for value in ["366d", "18446744073709551615s 1000ms", "99999999999999999999years"] {
                let result = command.clone().try_get_matches_from(["test", value]);
                let message = result.err().map(|error| error.to_string()).unwrap_or_default();
                assert!(message.contains("expected at most"), "{}={value}", flag.get_id());
            }
        }
    }
}
