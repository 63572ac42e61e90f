//! Flags for TLS, plaintext and slow clients.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Args;
use sandplane_runtime_tokio::{
    DEFAULT_CLIENT_TIMEOUT, HttpTransport, ServerCertificate, ServerOptions, TransportConfig,
    is_plaintext_off_loopback,
};

use crate::arguments::{format_duration, parse_positive_duration};

/// How a process connects to coordinators and hosts.
#[derive(Args)]
pub(crate) struct TransportArguments {
    /// PEM file with the CA certificates that verify coordinators and hosts [default: the system's]
    #[arg(long, global = true, env = "SANDPLANE_TLS_CA_FILE", value_name = "FILE")]
    tls_ca_file: Option<PathBuf>,
    /// Permit HTTP without TLS on addresses other than loopback; tokens and guest data are exposed
    #[arg(long, global = true, env = "SANDPLANE_ALLOW_PLAINTEXT")]
    allow_plaintext: bool,
}

impl TransportArguments {
    pub(crate) fn create_transport(&self) -> anyhow::Result<HttpTransport> {
        let config = TransportConfig {
            ca_file: self.tls_ca_file.clone(),
            allows_plaintext: self.allow_plaintext,
        };
        HttpTransport::new(config).context("--tls-ca-file")
    }

    /// Refuses the plaintext URLs of `flag` that the transport would refuse later.
    pub(crate) fn check_urls<'a>(
        &self,
        flag: &str,
        urls: impl IntoIterator<Item = &'a String>,
    ) -> anyhow::Result<()> {
        for url in urls {
            ensure!(
                self.allow_plaintext || !is_plaintext_off_loopback(&url.parse()?),
                "{flag} has the plaintext URL {url}; use https:// or set --allow-plaintext"
            );
        }
        Ok(())
    }
}

/// The connections of a server process, in both directions.
#[derive(Args)]
#[command(next_help_heading = "Network")]
pub(crate) struct NetworkArguments {
    #[command(flatten)]
    pub(crate) server: ServerArguments,
    #[command(flatten)]
    pub(crate) transport: TransportArguments,
}

/// How a process accepts connections.
#[derive(Args)]
pub(crate) struct ServerArguments {
    /// PEM file with the server's certificate chain, which turns on TLS; SIGHUP reloads it
    #[arg(long, env = "SANDPLANE_TLS_CERTIFICATE_FILE", value_name = "FILE")]
    tls_certificate_file: Option<PathBuf>,
    /// PEM file with the private key of --tls-certificate-file
    #[arg(long, env = "SANDPLANE_TLS_KEY_FILE", value_name = "FILE")]
    tls_key_file: Option<PathBuf>,
    /// Close a connection that is idle, or makes no progress in sending or receiving, for this long
    #[arg(long, env = "SANDPLANE_CLIENT_TIMEOUT", value_name = "DURATION", value_parser = parse_positive_duration,
        default_value = format_duration(DEFAULT_CLIENT_TIMEOUT))]
    client_timeout: Duration,
}

impl ServerArguments {
    /// Loads the certificate of a server that will listen on `address`.
    pub(crate) fn read_options(
        &self,
        address: SocketAddr,
        transport: &TransportArguments,
    ) -> anyhow::Result<ServerOptions> {
        ensure!(
            self.tls_certificate_file.is_some() == self.tls_key_file.is_some(),
            "--tls-certificate-file and --tls-key-file must be set together"
        );
        let files = self.tls_certificate_file.clone().zip(self.tls_key_file.clone());
        ensure!(
            files.is_some()
                || transport.allow_plaintext
                || address.ip().to_canonical().is_loopback(),
            "--listen {address} is not a loopback address; set --tls-certificate-file and \
             --tls-key-file, or --allow-plaintext"
        );
        Ok(ServerOptions {
            certificate: files
                .map(|(chain, key)| ServerCertificate::load(chain, key))
                .transpose()?,
            client_timeout: self.client_timeout,
            ..ServerOptions::default()
        })
    }
}
