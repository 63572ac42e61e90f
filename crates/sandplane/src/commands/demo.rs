//! `sandplane demo`.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use futures::future::try_join_all;
use rand::Rng;
use sandplane_client::{Client, Device};
use sandplane_lifecycle::{HostId, VmSize};
use sandplane_local_cluster::LocalCluster;
use sandplane_protocol::api::{CreateSession, ResumeSession, Session};
use sandplane_runtime_tokio::create_runtime;

use super::dev::{EXTERNAL_STORE_HEADING, create_default_options};
use super::session::require_saved;
use crate::arguments::S3Arguments;
use crate::output::{format_optional, format_table, print_diagnostic, print_line};
use crate::signals::StopSignals;

const RANGE_BYTES: u64 = 4 << 20;
const DEMO_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(clap::Args)]
pub(crate) struct DemoArguments {
    /// Number of sandboxes
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=64))]
    sessions: u8,
    #[command(flatten, next_help_heading = EXTERNAL_STORE_HEADING)]
    s3: S3Arguments,
}

/// One acknowledged write.
struct WrittenRange {
    device: Device,
    offset: u64,
    data: Bytes,
}

pub(crate) async fn run_demo(arguments: DemoArguments) -> anyhow::Result<()> {
    let mut signals = StopSignals::install_with_hangup()?;
    let directory = tempfile::Builder::new().prefix("sandplane-demo-").tempdir()?;
    let demo = async {
        let start_time = Instant::now();
        let options = create_default_options(directory.path(), &arguments.s3)?;
        let cluster = LocalCluster::start(&options).await?;
        let store = arguments.s3.s3_endpoint.as_deref().unwrap_or("a throttled object store");
        print_diagnostic(format_args!(
            "Started 3 coordinators and 3 hosts with {store} in {:.2?}.",
            start_time.elapsed()
        ));
        move_sessions(cluster.client(), arguments.sessions).await
    };
    let result = signals.run_until_signal(tokio::time::timeout(DEMO_TIMEOUT, demo)).await;
    let report = result
        .context("interrupted")?
        .with_context(|| format!("the demo took over {DEMO_TIMEOUT:?}"))??;
    directory.close().context("cannot remove the demo's directory")?;
    print_line(report)
}

/// Moves `session_count` sessions concurrently, and returns the report.
async fn move_sessions(client: &Client, session_count: u8) -> anyhow::Result<String> {
    let hosts: Vec<_> = client.list_hosts().await?.into_iter().map(|host| host.id).collect();
    let written_bytes = RANGE_BYTES * list_range_offsets().len() as u64;
    print_diagnostic(format_args!(
        "Writing {} to each of {session_count} sandboxes ({} memory, {} disk), evicting them and resuming them on other hosts.\n",
        ByteSize(written_bytes),
        ByteSize(VmSize::DEFAULT.memory_bytes),
        ByteSize(VmSize::DEFAULT.disk_bytes),
    ));
    let hosts = &hosts;
    let moves = (1..=session_count).map(async |number| {
        let id = format!("demo-{number}");
        move_session(client, &id, hosts).await.with_context(|| format!("session {id}"))
    });
    let header = ["SESSION", "FROM", "TO", "CREATE", "WRITE", "EVICT", "RESUME", "VERIFY"];
    let table = format_table(header, try_join_all(moves).await?);
    let total_bytes = ByteSize(written_bytes * u64::from(session_count));
    Ok(format!("{table}\n\nAll {total_bytes} written matched after the move."))
}

async fn move_session(client: &Client, id: &str, hosts: &[HostId]) -> anyhow::Result<[String; 8]> {
    let request = CreateSession::new(id.parse()?);
    let (created, create_time) =
        measure_time(async { Ok(client.create_session(&request).await?) }).await?;
    let (ranges, write_time) = measure_time(write_ranges(client, &created)).await?;
    let ((), evict_time) = measure_time(async {
        client.evict_session(&created.id, created.epoch).await?;
        require_saved(
            &client.wait_for_eviction(&created.id, created.epoch).await?,
            created.rollback_count,
        )
    })
    .await?;

    let origin_index = hosts.iter().position(|host| Some(host) == created.host.as_ref());
    let target = &hosts[(origin_index.context("the session has no known host")? + 1) % hosts.len()];
    let request = ResumeSession { host: Some(target.clone()), ..ResumeSession::default() };
    let (resumed, resume_time) =
        measure_time(async { Ok(client.resume_session(&created.id, &request).await?) }).await?;
    ensure!(resumed.host != created.host, "it resumed on the host that it was evicted from");
    let ((), verify_time) = measure_time(verify_ranges(client, &resumed, &ranges)).await?;

    let (origin, target) = (format_optional(created.host), format_optional(resumed.host));
    Ok([
        id.to_owned(),
        origin,
        target,
        create_time,
        write_time,
        evict_time,
        resume_time,
        verify_time,
    ])
}

/// Returns the start, an unaligned position in the middle, and the end of each device.
fn list_range_offsets() -> Vec<(Device, u64)> {
    [(Device::Memory, VmSize::DEFAULT.memory_bytes), (Device::Disk, VmSize::DEFAULT.disk_bytes)]
        .into_iter()
        .flat_map(|(device, size)| {
            [0, size / 2 + 1, size - RANGE_BYTES].map(|offset| (device, offset))
        })
        .collect()
}

async fn write_ranges(client: &Client, session: &Session) -> anyhow::Result<Vec<WrittenRange>> {
    let guest = client.open_bound_guest(session.binding.as_ref().context("no binding")?);
    let mut rng = create_runtime().create_rng();
    let mut ranges = Vec::new();
    for (device, offset) in list_range_offsets() {
        let mut data = vec![0; RANGE_BYTES as usize];
        rng.fill_bytes(&mut data);
        let data = Bytes::from(data);
        guest.write(device, offset, data.clone()).await?;
        ranges.push(WrittenRange { device, offset, data });
    }
    Ok(ranges)
}

async fn verify_ranges(
    client: &Client,
    session: &Session,
    ranges: &[WrittenRange],
) -> anyhow::Result<()> {
    let guest = client.open_bound_guest(session.binding.as_ref().context("no binding")?);
    for WrittenRange { device, offset, data } in ranges {
        let read = guest.read(*device, *offset, RANGE_BYTES).await?;
        ensure!(read.data == data, "{device:?} at offset {offset} differs from what was written");
        let (actual, expected) = (read.write_sequence, ranges.len() as u64);
        ensure!(actual == expected, "write_sequence is {actual}, expected {expected}");
    }
    Ok(())
}

/// Returns the result of `step` and its formatted duration.
async fn measure_time<T>(
    step: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<(T, String)> {
    let start_time = Instant::now();
    Ok((step.await?, format!("{} ms", start_time.elapsed().as_millis())))
}
