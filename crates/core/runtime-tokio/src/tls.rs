//! `rustls` configurations from PEM files.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hyper_rustls::ConfigBuilderExt;
use parking_lot::RwLock;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::Acceptor;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::TlsAcceptor;

use crate::transport::list_causes;

pub(crate) const HTTP_PROTOCOL: &[u8] = b"http/1.1";
pub(crate) const HTTP2_PROTOCOL: &[u8] = b"h2";
/// An ALPN name that no server selects. A client offers it to mark a connection between nodes.
pub(crate) const NODE_PROTOCOL: &[u8] = b"sandplane-node";

/// A TLS configuration cannot be built.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    /// A file is missing or lacks the expected PEM section.
    #[error("cannot read {expected} in PEM format from {path}: {}", describe_pem_error(.cause))]
    File {
        /// What the file must hold.
        expected: &'static str,
        /// The file.
        path: PathBuf,
        /// The defect.
        cause: pem::Error,
    },
    /// `rustls` rejects a certificate or key.
    #[error("cannot use {0}: {1}")]
    Invalid(String, rustls::Error),
    /// The system has no CA certificates.
    #[error("cannot load the system's CA certificates: {0}")]
    SystemRoots(io::Error),
}

/// Omits the bytes that `error` quotes from the file, which can be a whole private key.
fn describe_pem_error(error: &pem::Error) -> String {
    match error {
        pem::Error::Io(_) | pem::Error::NoItemsFound => error.to_string(),
        pem::Error::MissingSectionEnd { .. } | pem::Error::IllegalSectionStart { .. } => {
            "a BEGIN or END line is missing or malformed; check the file's line breaks".to_owned()
        }
        _ => "a section is not valid base64, or is too large".to_owned(),
    }
}

/// The certificates against which a client verifies servers.
#[derive(Clone, Copy)]
pub(crate) enum TrustRoots<'a> {
    /// No server is trusted. For clients that only use plaintext.
    Empty,
    System,
    File(&'a Path),
}

/// A server's certificate chain and private key. Clones share them.
#[derive(Clone)]
pub struct ServerCertificate {
    certificate_file: PathBuf,
    key_file: PathBuf,
    config: Arc<RwLock<Arc<ServerConfig>>>,
}

impl ServerCertificate {
    /// Reads the files, and checks that the key belongs to the first certificate.
    pub fn load(certificate_file: PathBuf, key_file: PathBuf) -> Result<Self, TlsError> {
        let config = create_server_config(&certificate_file, &key_file)?;
        Ok(Self { certificate_file, key_file, config: Arc::new(RwLock::new(config)) })
    }

    /// Reads the files again for later connections. After an error nothing has changed.
    pub fn reload(&self) -> Result<(), TlsError> {
        *self.config.write() = create_server_config(&self.certificate_file, &self.key_file)?;
        Ok(())
    }

    pub(crate) fn create_acceptor(&self, offers_http2: bool) -> TlsAcceptor {
        let mut config = self.config.read().clone();
        if offers_http2 {
            Arc::make_mut(&mut config).alpn_protocols.insert(0, HTTP2_PROTOCOL.to_vec());
        }
        config.into()
    }
}

fn create_provider() -> Arc<CryptoProvider> {
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange but builds quickly")]
    Arc::new(rustls::crypto::ring::default_provider())
}

/// Removes byte order marks, which make the parser skip the section after them. A concatenation of
/// files can have one before each section.
fn read_pem_file(path: &Path) -> Result<String, pem::Error> {
    let bytes = std::fs::read(path).map_err(pem::Error::Io)?;
    Ok(String::from_utf8_lossy(&bytes).replace('\u{feff}', ""))
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    read_pem_file(path)
        .and_then(|text| {
            CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<_>, _>>()
        })
        .and_then(|chain| if chain.is_empty() { Err(pem::Error::NoItemsFound) } else { Ok(chain) })
        .map_err(|cause| TlsError::File { expected: "certificates", path: path.into(), cause })
}

fn create_server_config(
    certificate_file: &Path,
    key_file: &Path,
) -> Result<Arc<ServerConfig>, TlsError> {
    let chain = read_certificates(certificate_file)?;
    let key =
        read_pem_file(key_file).and_then(|text| PrivateKeyDer::from_pem_slice(text.as_bytes()));
    let key = key.map_err(|cause| TlsError::File {
        expected: "a private key",
        path: key_file.into(),
        cause,
    })?;
    let mut config = ServerConfig::builder_with_provider(create_provider())
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .map_err(|error| {
            let (certificate, key) = (certificate_file.display(), key_file.display());
            TlsError::Invalid(format!("the certificate {certificate} with the key {key}"), error)
        })?;
    config.alpn_protocols = vec![HTTP_PROTOCOL.to_vec()];
    Ok(Arc::new(config))
}

pub(crate) fn create_client_config(roots: TrustRoots<'_>) -> Result<ClientConfig, TlsError> {
    let builder = ClientConfig::builder_with_provider(create_provider())
        .with_safe_default_protocol_versions()
        .map_err(|error| TlsError::Invalid("the default protocol versions".to_owned(), error))?;
    let mut store = RootCertStore::empty();
    let builder = match roots {
        TrustRoots::Empty => builder.with_root_certificates(store),
        TrustRoots::System => builder.with_native_roots().map_err(TlsError::SystemRoots)?,
        TrustRoots::File(path) => {
            read_certificates(path)?.into_iter().try_for_each(|it| store.add(it)).map_err(
                |error| {
                    TlsError::Invalid(format!("the CA certificates in {}", path.display()), error)
                },
            )?;
            builder.with_root_certificates(store)
        }
    };
    Ok(builder.with_no_client_auth())
}

/// Returns whether `bytes` hold a complete ClientHello that offers [`NODE_PROTOCOL`].
pub(crate) fn is_node_client_hello(mut bytes: &[u8]) -> bool {
    let mut acceptor = Acceptor::default();
    let accepted = acceptor.read_tls(&mut bytes).ok().and_then(|_| acceptor.accept().ok()?);
    accepted.is_some_and(|accepted| {
        accepted.client_hello().alpn().into_iter().flatten().any(|name| name == NODE_PROTOCOL)
    })
}

/// Returns the TLS protocol or certificate error among the causes of `error`.
pub(crate) fn find_tls_error<'a>(
    error: &'a (dyn std::error::Error + 'static),
) -> Option<&'a rustls::Error> {
    // The source of an `io::Error` skips the error that it wraps.
    list_causes(error).find_map(|cause| match cause.downcast_ref::<io::Error>() {
        Some(error) => find_tls_error(error.get_ref()?),
        None => cause.downcast_ref(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_of_a_malformed_key_omits_its_bytes() {
        for text in [
            "-----BEGIN PRIVATE KEY----- QUJD -----END PRIVATE KEY-----\n",
            "-----BEGIN PRIVATE KEY----- QUJD\n",
        ] {
            let cause = PrivateKeyDer::from_pem_slice(text.as_bytes()).unwrap_err();
            let error = TlsError::File { expected: "a private key", path: "key".into(), cause };
            let message = error.to_string();
            assert!(!message.contains("QUJD") && !message.contains("81, 85"), "{message}");
        }
    }
}
