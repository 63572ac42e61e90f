//! `S3Store` over HTTPS on loopback. This binary has one test, because it sets the environment.

#![allow(clippy::disallowed_methods, clippy::unwrap_used, reason = "this test uses real sockets")]

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use futures::{StreamExt, stream};
use http::{Method, Request, Response, header};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use rcgen::{CertifiedKey, KeyPair, generate_simple_self_signed};
use rustls::ServerConfig;
use rustls::pki_types::PrivatePkcs8KeyDer;
use sandplane_runtime::{ObjectStore, StoreError};
use sandplane_runtime_tokio::{S3Config, S3Credentials, S3Store, bind_listener};
use tokio_rustls::TlsAcceptor;

const UPLOAD_BYTES: usize = 4 << 20;
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
const DOWNLOAD_BYTES: usize = 20;

/// Accepts an upload, or sends a download that takes twice the stall timeout.
async fn handle_request(request: Request<Incoming>) -> Result<Response<Body>, Infallible> {
    let response = Response::builder().header(header::ETAG, "\"1\"");
    if request.method() == Method::PUT {
        assert_eq!(request.collect().await.unwrap().to_bytes(), vec![7; UPLOAD_BYTES]);
        return Ok(response.body(Body::empty()).unwrap());
    }
    let chunks = stream::iter(0..DOWNLOAD_BYTES).then(async |_| {
        tokio::time::sleep(STALL_TIMEOUT / 10).await;
        Ok::<_, Infallible>("x")
    });
    let response = response.header(header::CONTENT_LENGTH, DOWNLOAD_BYTES);
    Ok(response.body(Body::from_stream(chunks)).unwrap())
}

fn start_server(identity: &CertifiedKey<KeyPair>, ca_file: Option<PathBuf>) -> S3Store {
    let key = PrivatePkcs8KeyDer::from(identity.signing_key.serialize_der());
    let chain = vec![identity.cert.der().clone()];
    #[allow(deprecated, reason = "the client uses ring too")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let builder =
        ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let config = builder.unwrap().with_no_client_auth().with_single_cert(chain, key.into());
    let acceptor = TlsAcceptor::from(Arc::new(config.unwrap()));
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let endpoint = format!("https://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            if let Ok(stream) = acceptor.accept(stream).await {
                let service = service_fn(handle_request);
                tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
            }
        }
    });
    let config = S3Config::new(Some(endpoint), "bucket", S3Credentials::new("key", "secret"));
    S3Store::new(S3Config { stall_timeout: STALL_TIMEOUT, ca_file, ..config }).unwrap()
}

#[tokio::test]
async fn https_transfers_data_only_with_a_trusted_server() {
    let [trusted, misnamed, untrusted] = ["127.0.0.1", "other.invalid", "127.0.0.1"]
        .map(|name| generate_simple_self_signed([name.to_owned()]).unwrap());
    let roots = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&roots, trusted.cert.pem() + &misnamed.cert.pem()).unwrap();
    // SAFETY: no other thread of this process uses the environment.
    unsafe { std::env::set_var("SSL_CERT_FILE", roots.path()) };

    let client = start_server(&trusted, None);
    client.put("key", vec![7; UPLOAD_BYTES].into()).await.unwrap();
    assert_eq!(client.get("key", None).await, Ok(Bytes::from("x".repeat(DOWNLOAD_BYTES))));

    for identity in [misnamed, untrusted] {
        let error = start_server(&identity, None).get("key", None).await.unwrap_err().to_string();
        assert!(error.contains("invalid peer certificate"), "{error}");
    }

    // A rotation appends a CA, and an editor saves the file with a byte order mark and CRLF.
    let rotated = generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let client = start_server(&rotated, Some(roots.path().into()));
    assert!(matches!(client.get("key", None).await, Err(StoreError::Denied(_))));
    let text = format!("\u{feff}{}{}", rotated.cert.pem(), trusted.cert.pem());
    std::fs::write(&roots, text.replace('\n', "\r\n")).unwrap();
    client.reload_roots().unwrap();
    std::fs::write(&roots, "").unwrap();
    client.reload_roots().unwrap_err();
    client.put("key", vec![7; UPLOAD_BYTES].into()).await.unwrap();
}
