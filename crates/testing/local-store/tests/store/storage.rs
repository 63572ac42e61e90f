//! The data directory: restarts, damage and interrupted uploads.

use std::fs;

use sandplane_local_store::{Store, StoreConfig};
use sandplane_runtime::{ObjectStore, StoreError};
use sandplane_runtime_tokio::create_runtime;

use crate::fixture::{TestStore, create_config, generate_data, wait_until};

async fn get_open_error(config: StoreConfig) -> String {
    Store::open(config, create_runtime()).await.err().unwrap().to_string()
}

#[tokio::test]
async fn restart_keeps_objects_and_removes_incomplete_uploads() {
    let mut store = TestStore::start().await;
    let keys = ["p/a".to_owned(), "p/a/b".to_owned(), format!("p/{}", "é".repeat(511))];
    for key in &keys {
        store.create_client().put(key, key.clone().into()).await.unwrap();
    }
    store.stop().await;
    fs::write(store.directory.path().join("incoming/upload-1"), "incomplete").unwrap();
    store.restart().await;

    assert_eq!(store.count_upload_files(), 0);
    let client = store.create_client();
    let page = client.list("p/", None).await.unwrap();
    assert_eq!(Vec::from_iter(page.objects.into_iter().map(|object| object.key)), keys);
    for key in &keys {
        assert_eq!(client.get(key, None).await.unwrap(), key.as_bytes());
    }
}

#[tokio::test]
async fn store_restarts_on_its_address_with_an_erased_directory() {
    let mut store = TestStore::start().await;
    let client = store.create_client();
    client.put("key", generate_data(1)).await.unwrap();
    fs::remove_dir_all(store.directory.path()).unwrap();
    assert!(matches!(client.get("key", None).await, Err(StoreError::Failed(_))));
    store.restart().await;

    let client = store.create_client();
    assert_eq!(client.get("key", None).await, Err(StoreError::NotFound));
    client.put("key", generate_data(1)).await.unwrap();
}

#[tokio::test]
async fn damage_to_a_file_shows_in_the_api() {
    let store = TestStore::start().await;
    let client = store.create_client();
    client.put("a/key", generate_data(100)).await.unwrap();
    let path = store.get_object_path("a/key");
    assert_eq!(fs::read(&path).unwrap(), generate_data(100));
    fs::write(&path, "corrupt").unwrap();
    assert_eq!(client.get("a/key", None).await.unwrap(), "corrupt");
    fs::remove_file(&path).unwrap();
    assert_eq!(client.get("a/key", None).await, Err(StoreError::NotFound));
    assert_eq!(client.list("a/", None).await.unwrap().objects, []);
}

#[tokio::test]
async fn interrupted_upload_leaves_the_previous_object() {
    // The first body fits in socket buffers, so the server has all of it when the client leaves.
    for length in [100_000, 32 << 20] {
        let store = TestStore::start().await;
        let client = store.create_client();
        client.put("key", "previous".into()).await.unwrap();
        store.set_profile(r#"{"upload_bandwidth": 100}"#).await;
        let upload = tokio::spawn(async move { client.put("key", generate_data(length)).await });
        wait_until(|| store.count_upload_files() == 1).await;
        upload.abort();
        wait_until(|| store.count_upload_files() == 0).await;
        assert_eq!(store.create_client().get("key", None).await.unwrap(), "previous");
    }
}

#[tokio::test]
async fn open_names_the_cause_of_a_failure() {
    let mut store = TestStore::start().await;
    let config = create_config(store.directory.path());
    assert!(get_open_error(config.clone()).await.contains("in use by another process"));
    store.stop().await;
    let invalid_config = StoreConfig { bucket: "../x".to_owned(), ..config.clone() };
    assert!(get_open_error(invalid_config).await.contains("bucket name \"../x\""));
    fs::create_dir(store.directory.path().join("buckets-v2")).unwrap();
    assert!(get_open_error(config).await.contains("unsupported format"));
}
