//! Refreshing credentials, against loopback mocks of a bucket, the metadata service and STS.

#![allow(clippy::disallowed_methods, clippy::unwrap_used, reason = "these tests use real sockets")]

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::Router;
use axum::extract::RawQuery;
use axum::routing::{get, post, put};
use http::{HeaderMap, StatusCode};
use sandplane_runtime::ObjectStore;
use sandplane_runtime_tokio::{CredentialSource, S3Config, S3Store, bind_listener, serve};

/// In the past, so that each check asks the source again.
const EXPIRATION: &str = "2020-01-01T00:00:00Z";

fn start_server(router: Router) -> String {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(serve(listener, router, pending()));
    url
}

/// Each object of its bucket has the key id and the session token of the request as its contents.
fn create_store(source: CredentialSource) -> S3Store {
    let echo_credentials = async |headers: HeaderMap| {
        let get_header = |name: &str| headers[name].to_str().unwrap();
        let key_id = get_header("authorization").split(['=', '/']).nth(1).unwrap();
        format!("{key_id} {}", get_header("x-amz-security-token"))
    };
    let endpoint = start_server(Router::new().fallback(echo_credentials));
    S3Store::new(S3Config::new(Some(endpoint), "bucket", source)).unwrap()
}

async fn read_credentials(store: &S3Store) -> String {
    String::from_utf8(store.get("key", None).await.unwrap().to_vec()).unwrap()
}

#[tokio::test]
async fn instance_role_is_refreshed_and_a_failed_refresh_fails_no_request() {
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    let issue_credentials = async move |headers: HeaderMap| {
        assert_eq!(headers["x-aws-ec2-metadata-token"], "session");
        match counter.fetch_add(1, Ordering::SeqCst) {
            1 => Err(StatusCode::INTERNAL_SERVER_ERROR),
            index => Ok(format!(
                r#"{{"AccessKeyId":"key{index}","SecretAccessKey":"secret","Token":"token{index}","Expiration":"{EXPIRATION}"}}"#
            )),
        }
    };
    let router = Router::new()
        .route("/latest/api/token", put("session"))
        .route("/latest/meta-data/iam/security-credentials/", get("role"))
        .route("/latest/meta-data/iam/security-credentials/role", get(issue_credentials));
    let store = create_store(CredentialSource::InstanceRole { endpoint: start_server(router) });
    let mut used_credentials = Vec::new();
    while request_count.load(Ordering::SeqCst) < 4 && used_credentials.len() < 2 {
        used_credentials.push(read_credentials(&store).await);
        used_credentials.dedup();
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(used_credentials, ["key0 token0", "key2 token2"]);
}

#[tokio::test]
async fn web_identity_exchanges_its_token_and_shows_it_in_no_error() {
    let assume_role = async |RawQuery(query): RawQuery| {
        let query = query.unwrap();
        if !query.contains("RoleArn=role") || !query.contains("WebIdentityToken=accepted") {
            return Err((StatusCode::FORBIDDEN, "AccessDenied"));
        }
        Ok(format!(
            "<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>\
             <AccessKeyId>key</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>\
             <SessionToken>token</SessionToken><Expiration>{EXPIRATION}</Expiration>\
             </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>"
        ))
    };
    let endpoint = start_server(Router::new().route("/", post(assume_role)));
    let file = tempfile::NamedTempFile::new().unwrap();
    let token_path = file.path().display().to_string();
    let source = CredentialSource::WebIdentity { endpoint, role_arn: "role".into(), token_path };
    std::fs::write(&file, "rejected").unwrap();
    let error = create_store(source.clone()).get("key", None).await.unwrap_err().to_string();
    assert!(error.contains("AccessDenied") && !error.contains("rejected"), "{error}");
    std::fs::write(&file, "accepted").unwrap();
    assert_eq!(read_credentials(&create_store(source)).await, "key token");
}
