//! The baseline for `sandplane load commit`: closed-loop compare-and-swap on etcd's gRPC API.
//!
//! `etcd_compare_and_swap HOST:PORT,HOST:PORT,HOST:PORT CLIENT_COUNT SECONDS`

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures::future::join_all;
use h2::client::SendRequest;
use sandplane_load::Measurement;

const CLIENTS_PER_CONNECTION: usize = 16;
/// Keeps refused clients from taking the time of the others.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The encoded `succeeded: true` of a `TxnResponse`.
const SUCCEEDED: [u8; 2] = [0x10, 1];

/// Encodes a length-delimited Protocol Buffers field of less than 16 KiB.
fn encode_field(number: u8, value: &[u8]) -> Vec<u8> {
    let length = [value.len() as u8 | 0x80, (value.len() >> 7) as u8];
    [&[number << 3 | 2], &length[..], value].concat()
}

/// Encodes a `TxnRequest` that puts `key` if its version is `version`.
fn encode_transaction(key: &[u8], mut version: u64) -> Bytes {
    let mut comparison = [encode_field(3, key), vec![4 << 3]].concat();
    while version >= 0x80 {
        comparison.push(version as u8 | 0x80);
        version >>= 7;
    }
    comparison.push(version as u8);
    let put = encode_field(2, &[encode_field(1, key), encode_field(2, &[0xa5; 64])].concat());
    let message = [encode_field(1, &comparison), encode_field(2, &put)].concat();
    [&[0], &(message.len() as u32).to_be_bytes()[..], &message].concat().into()
}

async fn swap_value(sender: SendRequest<Bytes>, key: &str, version: u64) -> anyhow::Result<()> {
    let request = http::Request::post("http://etcd/etcdserverpb.KV/Txn")
        .header("content-type", "application/grpc")
        .header("te", "trailers");
    let (response, mut stream) = sender.ready().await?.send_request(request.body(())?, false)?;
    stream.send_data(encode_transaction(key.as_bytes(), version), true)?;
    let (mut body, mut frame) = (response.await?.into_body(), Vec::new());
    while let Some(data) = body.data().await.transpose()? {
        body.flow_control().release_capacity(data.len())?;
        frame.extend(data);
    }
    // The gRPC prefix and the tag of the response header precede that header's length.
    let header_length = usize::from(*frame.get(6).context("the response has no message")?);
    let fields = frame.get(7 + header_length..).unwrap_or_default();
    ensure!(fields.starts_with(&SUCCEEDED), "the version of {key} is not {version}");
    Ok(())
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let [addresses, client_count, seconds] = &std::env::args().skip(1).collect::<Vec<_>>()[..]
    else {
        bail!("usage: etcd_compare_and_swap HOST:PORT,... CLIENT_COUNT SECONDS");
    };
    let client_count: usize = client_count.parse()?;
    let duration = Duration::from_secs(seconds.parse()?);
    let runtime = sandplane_runtime_tokio::create_runtime();
    let mut senders = Vec::new();
    for address in addresses.split(',').cycle().take(client_count.div_ceil(CLIENTS_PER_CONNECTION))
    {
        let stream = tokio::net::TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let (sender, connection) = h2::client::handshake(stream).await?;
        runtime.spawn_detached(async { drop(connection.await) });
        senders.push(sender);
    }
    let measurement = Measurement::start(&runtime);
    let spawn_client = |sender: &SendRequest<Bytes>| {
        let (sender, measurement) = (sender.clone(), measurement.clone());
        let clock = runtime.clone();
        runtime.spawn(async move {
            let create_key = || format!("s-{:032x}", clock.random_u64());
            let (mut key, mut version) = (create_key(), 0);
            while measurement.get_elapsed_time() < duration {
                if measurement.measure(swap_value(sender.clone(), &key, version)).await.is_some() {
                    version += 1;
                    continue;
                }
                // The swap may have been applied, so the version of the key is unknown.
                (key, version) = (create_key(), 0);
                clock.sleep(RETRY_DELAY).await;
            }
        })
    };
    join_all(senders.iter().cycle().take(client_count).map(spawn_client)).await;
    println!("compare-and-swap: {}", measurement.summarize());
    Ok(())
}
