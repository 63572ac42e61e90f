//! Prints the achieved upload and download rate for several configured bandwidths.
//!
//! Run with `cargo run --release -p sandplane-local-store --example measure_rates`. Objects go to a
//! temporary directory under `TMPDIR`.

use std::error::Error;
use std::future::pending;

use bytes::Bytes;
use futures::future::try_join_all;
use sandplane_local_store::{Store, StoreConfig};
use sandplane_runtime::{ObjectStore, StoreError};
use sandplane_runtime_tokio::{
    S3Config, S3Credentials, S3Store, bind_listener, create_runtime, read_boot_clock, serve,
};
use sandplane_throttle::{ByteSize, StoreProfile};

const TARGET_SECONDS: u64 = 2;
const MAX_OBJECT_BYTES: u64 = 8_000_000;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    println!("bytes/s     connections  upload  download");
    for bandwidth in [10_000, 1_000_000, 100_000_000, 1_000_000_000] {
        for connection_count in [1, 25] {
            let [upload, download] = measure_rates(bandwidth, connection_count).await?;
            println!("{bandwidth:<11} {connection_count:<12} {upload:5.1}%  {download:5.1}%");
        }
    }
    Ok(())
}

/// Returns the upload and download rate in percent of `bandwidth`.
async fn measure_rates(bandwidth: u64, connection_count: u64) -> Result<[f64; 2], Box<dyn Error>> {
    let (runtime, directory) = (create_runtime(), tempfile::tempdir()?);
    let credentials = S3Credentials::new("example-key", "example-secret");
    let limit = Some(ByteSize(bandwidth));
    let config = StoreConfig {
        data_directory: directory.path().to_owned(),
        bucket: "example".to_owned(),
        credentials: credentials.clone(),
        admin_token: "example-admin-token".parse()?,
        profile: StoreProfile {
            upload_bandwidth: limit,
            download_bandwidth: limit,
            ..Default::default()
        },
    };
    let listener = bind_listener(([127, 0, 0, 1], 0).into())?;
    let endpoint = format!("http://{}", listener.local_addr()?);
    let client = S3Store::new(S3Config::new(Some(endpoint), "example", credentials))?;
    let store = Store::open(config, runtime.clone()).await?;
    let _server = runtime.spawn(serve(listener, store.router(), pending()));

    let connection_bytes = bandwidth * TARGET_SECONDS / connection_count;
    let data = Bytes::from(vec![1; connection_bytes.min(MAX_OBJECT_BYTES) as usize]);
    let object_count = connection_bytes / data.len() as u64;
    let mut percentages = [0.0; 2];
    for (is_upload, percentage) in [true, false].into_iter().zip(&mut percentages) {
        let start = read_boot_clock();
        let connections = (0..connection_count).map(|connection_index| {
            let (client, data) = (client.clone(), data.clone());
            runtime.spawn(async move {
                for object_index in 0..object_count {
                    let key = format!("{connection_index}/{object_index}");
                    if is_upload {
                        client.put(&key, data.clone()).await?;
                    } else {
                        client.get(&key, None).await?;
                    }
                }
                Ok::<_, StoreError>(())
            })
        });
        try_join_all(connections).await?;
        let total_bytes = connection_count * object_count * data.len() as u64;
        let seconds = (read_boot_clock() - start).as_secs_f64();
        *percentage = 100.0 * total_bytes as f64 / seconds / bandwidth as f64;
    }
    Ok(percentages)
}
