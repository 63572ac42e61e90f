//! Bandwidth, latency and rate limits. Only lower bounds on time are asserted.

use std::time::{Duration, Instant};

use futures::future::{join_all, try_join_all};
use sandplane_runtime::{ObjectStore, StoreError};
use sandplane_runtime_tokio::{S3Config, S3Store};

use crate::fixture::{TestStore, generate_data, wait_until};

#[tokio::test]
async fn slow_transfers_outlast_the_stall_timeout() {
    let store = TestStore::start().await;
    let stall_timeout = Duration::from_secs(3);
    let client = S3Store::new(S3Config { stall_timeout, ..store.create_client_config() }).unwrap();
    client.put("download", generate_data(1000)).await.unwrap();
    store.set_profile(r#"{"upload_bandwidth": "4kB", "download_bandwidth": "4kB"}"#).await;

    // Each transfer gets 200 bytes a second, and every upload is in socket buffers at once.
    let start = Instant::now();
    let uploads =
        (0..20).map(async |index| client.put(&format!("{index}"), generate_data(1000)).await);
    let downloads = (0..20).map(|_| client.get("download", None));
    let (upload_time, download_time) = tokio::join!(
        async {
            try_join_all(uploads).await.unwrap();
            start.elapsed()
        },
        async {
            assert_eq!(try_join_all(downloads).await.unwrap(), vec![generate_data(1000); 20]);
            start.elapsed()
        }
    );
    assert!(upload_time.min(download_time) >= Duration::from_secs(5));
}

#[tokio::test]
async fn upload_is_invisible_until_it_has_passed_the_link() {
    let store = TestStore::start().await;
    store.set_profile(r#"{"connection_bandwidth": 100}"#).await;
    let client = store.create_client();
    let upload = tokio::spawn(async move { client.put("a/key", generate_data(100_000)).await });
    wait_until(|| store.count_upload_files() == 1).await;
    tokio::time::sleep(Duration::from_millis(300)).await;
    let client = store.create_client();
    assert_eq!(client.get("a/key", None).await, Err(StoreError::NotFound));
    assert_eq!(client.list("a/", None).await.unwrap().objects, []);

    // At the old rate the upload would take 1,000 seconds.
    store.set_profile("{}").await;
    wait_until(|| upload.is_finished()).await;
    assert_eq!(client.get("a/key", None).await.unwrap(), generate_data(100_000));
}

#[tokio::test]
async fn latency_delays_each_request() {
    let store = TestStore::start().await;
    store.set_profile(r#"{"get_latency": "100ms", "put_latency": "200ms"}"#).await;
    let (client, start) = (store.create_client(), Instant::now());
    client.put("key", generate_data(1)).await.unwrap();
    client.get("key", None).await.unwrap();
    assert!(start.elapsed() >= Duration::from_millis(300));
}

#[tokio::test]
async fn excess_requests_on_a_prefix_are_throttled() {
    let store = TestStore::start().await;
    store.set_profile(r#"{"prefix_put_rate": 1}"#).await;
    let (client, data) = (store.create_client(), generate_data(1 << 20));
    let results = join_all((0..30).map(|_| client.put("busy/key", data.clone()))).await;
    assert!(results.contains(&Ok(())) && results.contains(&Err(StoreError::Throttled)));
    assert!(results.iter().all(|result| matches!(result, Ok(()) | Err(StoreError::Throttled))));
    client.put("idle/key", data).await.unwrap();
}
