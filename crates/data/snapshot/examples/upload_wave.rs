//! Compares upload orders in a simulated wave: 10 hosts each save 8 sandboxes at once.
//!
//! Usage: `cargo run -p sandplane-snapshot --example upload_wave`
//!
//! A page of 64 bytes stands for 64 KiB that compress 2.5 times. Packs, requests and stored bytes
//! are those of full-size sandboxes; CPU time is not charged.

// The measurement panics on failure.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use rand::seq::SliceRandom;
use sandplane_lifecycle::{
    Incarnation, SnapshotId, SnapshotOrigin, StoreId, UploadPriority, VmId, VmSize,
};
use sandplane_runtime_sim::{MachineConfig, SimStore, Simulation, StoreConfig, TransferCost};
use sandplane_snapshot::{
    EngineConfig, SnapshotEngine, UploadOptions, UploadOrder, UploadRequest, count_pack_pages,
};
use sandplane_throttle::{ByteSize, Latency, StoreProfile};
use sandplane_vm::{Capture, CaptureInfo, Device, Geometry, RoaringBitmap, VmError};

const PAGE_BYTES: u32 = 64;
const SCALE: u32 = 1024;
const STORED_BYTES_PER_PAGE: u64 = (PAGE_BYTES * SCALE) as u64 * 2 / 5;
const HOST_COUNT: u64 = 10;
/// The midpoints of the octiles of a lognormal distribution with median 120 and sigma 1.
const DIRTY_MIB: [u32; 8] = [26, 49, 74, 103, 140, 196, 291, 556];
/// A user returns to one more sandbox of each host this long after the start of the wave.
const URGENT_DELAY: Duration = Duration::from_millis(500);

struct ConstantCapture(CaptureInfo);

#[async_trait]
impl Capture for ConstantCapture {
    fn info(&self) -> &CaptureInfo {
        &self.0
    }

    async fn read_pages(&self, _: Device, pages: &RoaringBitmap) -> Result<Bytes, VmError> {
        Ok(vec![1; pages.len() as usize * PAGE_BYTES as usize].into())
    }
}

async fn upload(engine: &SnapshotEngine, session: String, mib: u32, priority: UploadPriority) {
    let pages = [(0..(mib << 20) / SCALE / PAGE_BYTES).collect(), RoaringBitmap::new()];
    let geometry = Geometry { size: VmSize::DEFAULT, page_bytes: PAGE_BYTES };
    let info = CaptureInfo::from_pages(geometry, pages);
    let id = SnapshotId { vm: VmId(1), incarnation: Incarnation(1), sequence: 1 };
    let request = UploadRequest {
        origin: SnapshotOrigin::Session { session: session.parse().unwrap(), id },
        capture: Arc::new(ConstantCapture(info)),
        parent: None,
        template: None,
        reuse_stored_packs: false,
    };
    let options = UploadOptions::default();
    engine.set_upload_priority(&options.handle, priority);
    engine.upload_with_options(request, options).await.unwrap();
}

fn create_store(simulation: &Simulation, bandwidth: u64) -> SimStore {
    let [p50, p99] = [70, 140].map(Duration::from_millis);
    let profile = StoreProfile {
        upload_bandwidth: Some(ByteSize(bandwidth)),
        connection_bandwidth: Some(ByteSize::mb(85)),
        put_latency: Latency::LogNormal { p50, p99 },
        ..StoreProfile::default()
    };
    let store =
        SimStore::new(simulation, StoreConfig { profile, ..StoreConfig::default() }).unwrap();
    store.set_cost_model(|transfer| {
        let pack_bytes = count_pack_pages(transfer.object).map(|it| it * STORED_BYTES_PER_PAGE);
        let byte_count = pack_bytes.unwrap_or(transfer.range.len() as u64);
        TransferCost::from_bytes(byte_count)
    });
    store
}

fn measure_wave(host_bandwidth: u64, upload_order: UploadOrder) {
    let simulation = Simulation::new(0).with_time_limit(Duration::from_secs(10_000));
    let (world, store) =
        (simulation.world(), create_store(&simulation, HOST_COUNT * host_bandwidth));
    let defaults = EngineConfig::default();
    let config = EngineConfig {
        pack_bytes: defaults.pack_bytes / SCALE,
        upload_buffer_bytes: defaults.upload_buffer_bytes / SCALE,
        // The stored length of a pack then keeps its share of the buffer.
        frame_bytes: PAGE_BYTES,
        upload_order,
        ..defaults
    };
    let create_engine = |host| {
        let machine = world.add_machine(&format!("host-{host}"), MachineConfig::default());
        let (runtime, store) = (machine.start_process().runtime(), store.connect(&machine));
        SnapshotEngine::new(runtime, store, "wave".parse().unwrap(), config.clone())
    };
    let engines: Vec<_> = (0..HOST_COUNT).map(create_engine).collect();
    let (mut durations, mut urgent_durations) = simulation.block_on(async {
        for (host, engine) in engines.iter().enumerate() {
            engine.write_cluster_marker(StoreId::FIRST).await.unwrap();
            engine.set_store_id(StoreId::FIRST);
            upload(engine, format!("earlier-{host}"), 8, UploadPriority::Background).await;
        }
        let time_upload = async |host: usize, mib, priority, delay| {
            world.sleep(delay).await;
            let start = world.now();
            upload(&engines[host], format!("s-{host}-{mib}"), mib, priority).await;
            (world.now() - start).as_secs_f64()
        };
        let (mut rng, mut uploads) = (world.create_rng("sizes"), Vec::new());
        for host in 0..engines.len() {
            let mut sizes = DIRTY_MIB;
            sizes.shuffle(&mut rng);
            uploads.extend(
                sizes.map(|mib| time_upload(host, mib, UploadPriority::High, Duration::ZERO)),
            );
        }
        let urgent_uploads = (0..engines.len())
            .map(|host| time_upload(host, 120, UploadPriority::Urgent, URGENT_DELAY));
        futures::join!(join_all(uploads), join_all(urgent_uploads))
    });
    durations.sort_by(f64::total_cmp);
    urgent_durations.sort_by(f64::total_cmp);
    let host_bytes = f64::from(DIRTY_MIB.iter().sum::<u32>() + 120) * 1_048_576.0 / 2.5;
    println!(
        "{:.1}, {upload_order:?}, {:.2}, {:.2}, {:.2}, {:.2}, {:.2}",
        host_bandwidth as f64 / 1e6,
        durations.iter().sum::<f64>() / durations.len() as f64,
        durations[durations.len() / 2],
        durations[durations.len() - 1],
        host_bytes / host_bandwidth as f64,
        urgent_durations[urgent_durations.len() / 2],
    );
}

fn main() {
    println!(
        "store MB/s for each host, order, mean s, median s, last s, roofline s, urgent median s"
    );
    for host_bandwidth in [2_500_000, 31_250_000, 1_250_000_000] {
        for upload_order in [UploadOrder::ShortestFirst, UploadOrder::Fifo] {
            measure_wave(host_bandwidth, upload_order);
        }
    }
}
