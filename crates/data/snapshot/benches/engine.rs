//! Measures the engine on a store in memory, with page contents taken from a sample file.
//!
//! Usage: `cargo bench -p sandplane-snapshot --bench engine -- SAMPLE frames|codecs|packs|generations|memory`

// The benchmark reads the real clock, and panics on failure.
#![allow(clippy::disallowed_methods, clippy::unwrap_used)]

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sandplane_lifecycle::{
    Incarnation, SnapshotId, SnapshotOrigin, SnapshotRef, StoreId, VmId, VmSize,
};
use sandplane_runtime::{ObjectBody, ObjectInfo, ObjectPage, ObjectStore, Runtime, StoreError};
use sandplane_snapshot::{EngineConfig, SnapshotEngine, UploadRequest};
use sandplane_vm::{
    Capture, CaptureInfo, Device, Geometry, PAGE_BYTES, PageSets, PageWriter, RoaringBitmap,
    VmError,
};

const GEOMETRY: Geometry = Geometry { size: VmSize::DEFAULT, page_bytes: PAGE_BYTES };
const PAGE_SIZE: usize = PAGE_BYTES as usize;
const MIB: u64 = 1 << 20;

struct MemoryStore {
    runtime: Runtime,
    latency: Duration,
    /// Length and contents. The contents of packs of sessions named `discarded*` are not kept.
    objects: Mutex<BTreeMap<String, (u64, Bytes)>>,
}

#[async_trait]
impl ObjectStore for MemoryStore {
    async fn put(&self, key: &str, data: Bytes) -> Result<(), StoreError> {
        self.runtime.sleep(self.latency).await;
        let contents = if key.contains("/discarded") { Bytes::new() } else { data.clone() };
        self.objects.lock().insert(key.into(), (data.len() as u64, contents));
        Ok(())
    }

    async fn start_get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<ObjectBody, StoreError> {
        let (length, data) = self.objects.lock().get(key).cloned().ok_or(StoreError::NotFound)?;
        let range = range.unwrap_or(0..length);
        let data = Bytes::copy_from_slice(&data[range.start as usize..range.end as usize]);
        if !self.latency.is_zero() {
            self.runtime.sleep(self.latency).await;
        }
        Ok(Box::pin(async { Ok(data) }))
    }

    async fn list(&self, prefix: &str, _: Option<String>) -> Result<ObjectPage, StoreError> {
        let objects = (self.objects.lock().iter())
            .filter(|(key, _)| key.starts_with(prefix))
            .map(|(key, (length, _))| ObjectInfo { key: key.clone(), length: *length })
            .collect();
        Ok(ObjectPage { objects, next_token: None })
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        keys.iter().for_each(|key| drop(self.objects.lock().remove(key)));
        Ok(())
    }
}

/// Page `n` is page `n + shift` of the sample, modulo its length.
struct SampleCapture {
    info: CaptureInfo,
    sample: Bytes,
    shift: usize,
}

#[async_trait]
impl Capture for SampleCapture {
    fn info(&self) -> &CaptureInfo {
        &self.info
    }

    async fn read_pages(&self, _: Device, pages: &RoaringBitmap) -> Result<Bytes, VmError> {
        let mut data = Vec::with_capacity(pages.len() as usize * PAGE_SIZE);
        for page in pages {
            let index = (page as usize + self.shift) % (self.sample.len() / PAGE_SIZE);
            data.extend_from_slice(&self.sample[index * PAGE_SIZE..][..PAGE_SIZE]);
        }
        Ok(data.into())
    }
}

struct NullWriter;

#[async_trait]
impl PageWriter for NullWriter {
    async fn write_pages(&self, _: Device, _: &RoaringBitmap, _: Bytes) -> Result<(), VmError> {
        Ok(())
    }
}

struct Bench {
    engine: SnapshotEngine,
    store: Arc<MemoryStore>,
    sample: Bytes,
}

impl Bench {
    async fn new(sample: &Bytes, config: EngineConfig, latency: Duration) -> Self {
        let runtime = sandplane_runtime_tokio::create_runtime();
        let store = MemoryStore { runtime: runtime.clone(), latency, objects: Mutex::default() };
        let store = Arc::new(store);
        let engine = SnapshotEngine::new(runtime, store.clone(), "bench".parse().unwrap(), config);
        engine.write_cluster_marker(StoreId::FIRST).await.unwrap();
        engine.set_store_id(StoreId::FIRST);
        Self { engine, store, sample: sample.clone() }
    }

    /// Uploads generation `sequence` of `session`, or a template if `sequence` is 0.
    async fn upload(
        &self,
        session: &str,
        sequence: u64,
        pages: PageSets,
        parent: Option<SnapshotRef>,
    ) -> SnapshotRef {
        let id = SnapshotId { vm: VmId(1), incarnation: Incarnation(1), sequence };
        let origin = match sequence {
            0 => SnapshotOrigin::Template {
                name: session.parse().unwrap(),
                upload_id: 0,
                platform: None,
            },
            _ => SnapshotOrigin::Session { session: session.parse().unwrap(), id },
        };
        let device_state = Bytes::new();
        let info = CaptureInfo {
            device_state,
            is_incremental: true,
            ..CaptureInfo::from_pages(GEOMETRY, pages)
        };
        let (sample, shift) = (self.sample.clone(), sequence as usize * 7919);
        let capture = Arc::new(SampleCapture { info, sample, shift });
        let request =
            UploadRequest { origin, capture, parent, template: None, reuse_stored_packs: false };
        self.engine.upload(request).await.unwrap()
    }

    async fn restore(&self, snapshot: &SnapshotRef) {
        self.engine.restore(snapshot, GEOMETRY, Arc::new(NullWriter)).await.unwrap();
    }
}

fn select_first_pages(memory_mib: u32, disk_mib: u32) -> PageSets {
    [memory_mib, disk_mib].map(|mib| (0..mib * (MIB as u32 / PAGE_BYTES)).collect())
}

/// Picks `mib` of the pages in `candidates`, in runs of 1 to 64.
fn select_runs(rng: &mut ChaCha8Rng, candidates: &RoaringBitmap, mib: u64) -> RoaringBitmap {
    let mut pages = RoaringBitmap::new();
    while pages.len() * u64::from(PAGE_BYTES) < mib * MIB {
        let start = candidates.select(rng.random_range(0..candidates.len() as u32)).unwrap();
        pages.extend(candidates.range(start..start + rng.random_range(1..=64)));
    }
    pages
}

async fn measure_frames(sample: &Bytes) {
    println!("frame KiB, level, ratio, manifest bytes, upload MB/s, restore MB/s");
    for (frame_kib, compression_level) in
        [(4, 1), (16, 1), (64, 1), (256, 1), (64, -3), (64, -1), (64, 3), (64, 6)]
    {
        let config =
            EngineConfig { frame_bytes: frame_kib << 10, compression_level, ..<_>::default() };
        let bench = Bench::new(sample, config, Duration::ZERO).await;
        let start = Instant::now();
        let snapshot = bench.upload("alice", 1, select_first_pages(512, 0), None).await;
        let upload_time = start.elapsed();
        bench.restore(&snapshot).await;
        let restore_time = start.elapsed() - upload_time;
        let stats = bench.engine.stats();
        let compute_rate = |time: Duration| stats.restored_bytes / time.as_micros() as u64;
        println!(
            "{frame_kib}, {compression_level}, {:.2}, {}, {}, {}",
            stats.restored_bytes as f64 / stats.uploaded_bytes as f64,
            snapshot.manifest.length,
            compute_rate(upload_time),
            compute_rate(restore_time),
        );
    }
}

/// Prints the ratio of a codec, and its rates on one core in the fastest of three passes.
fn report_codec(
    name: &str,
    frames: &[&[u8]],
    mut compress: impl FnMut(&[u8]) -> Vec<u8>,
    mut decompress: impl FnMut(&[u8], usize) -> Vec<u8>,
) {
    let plain_bytes: usize = frames.iter().map(|frame| frame.len()).sum();
    let (mut stored_bytes, mut compress_time, mut decompress_time) =
        (0, Duration::MAX, Duration::MAX);
    for _ in 0..3 {
        let start = Instant::now();
        let compressed: Vec<_> = frames.iter().map(|frame| compress(frame)).collect();
        compress_time = compress_time.min(start.elapsed());
        stored_bytes = compressed.iter().map(Vec::len).sum();
        let start = Instant::now();
        for (data, frame) in compressed.iter().zip(frames) {
            assert!(decompress(data, frame.len()) == *frame);
        }
        decompress_time = decompress_time.min(start.elapsed());
    }
    let [compress_rate, decompress_rate] =
        [compress_time, decompress_time].map(|time| plain_bytes as u128 / time.as_micros().max(1));
    let ratio = plain_bytes as f64 / stored_bytes as f64;
    println!("{}, {name}, {ratio:.2}, {compress_rate}, {decompress_rate}", frames[0].len() >> 10);
}

fn measure_codecs(sample: &[u8]) {
    println!("frame KiB, codec, ratio, compress MB/s, decompress MB/s");
    for frame_kib in [16, 64, 256] {
        let frames: Vec<_> = sample.chunks(frame_kib << 10).collect();
        let decompress = |data: &[u8], length| lz4_flex::decompress(data, length).unwrap();
        report_codec("lz4", &frames, lz4_flex::compress, decompress);
        for level in [-1, 1] {
            let mut compressor = zstd::bulk::Compressor::new(level).unwrap();
            let mut decompressor = zstd::bulk::Decompressor::new().unwrap();
            report_codec(
                &format!("zstd {level}"),
                &frames,
                |frame| compressor.compress(frame).unwrap(),
                |data, length| decompressor.decompress(data, length).unwrap(),
            );
        }
    }
}

/// Uploads 120 MiB and 512 MiB to a store whose requests take 70 ms.
async fn measure_packs(sample: &Bytes) {
    println!("pack MiB, capture MiB, requests, manifest bytes, upload ms");
    for (pack_mib, capture_mib) in
        [1, 2, 4, 8, 16, 32].into_iter().flat_map(|it| [(it, 120), (it, 512)])
    {
        let config = EngineConfig { pack_bytes: pack_mib << 20, ..EngineConfig::default() };
        let bench = Bench::new(sample, config, Duration::from_millis(70)).await;
        let start = Instant::now();
        let snapshot = bench.upload("discarded", 1, select_first_pages(capture_mib, 0), None).await;
        let (requests, millis) = (bench.engine.stats().requests, start.elapsed().as_millis());
        println!("{pack_mib}, {capture_mib}, {requests}, {}, {millis}", snapshot.manifest.length);
    }
}

/// 1.7 GiB of private data over a 3.5 GiB template; each generation rewrites 120 MiB of it.
async fn measure_generations(sample: &Bytes) {
    let bench = Bench::new(sample, EngineConfig::default(), Duration::ZERO).await;
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let template = bench.upload("base", 0, select_first_pages(0, 3584), None).await;
    println!("template manifest: {} bytes", template.manifest.length);
    println!(
        "generation, manifest bytes, read manifest µs, packs, stored MiB, \
         captured MiB, compacted MiB, upload requests, restore requests"
    );
    let [memory, disk] = select_first_pages(2048, 10240);
    let [memory, disk] = [select_runs(&mut rng, &memory, 1229), select_runs(&mut rng, &disk, 500)];
    let (mut snapshot, initial) = (template, bench.engine.stats());
    for generation in 1..=200 {
        let pages = match generation {
            1 => [memory.clone(), disk.clone()],
            _ => [select_runs(&mut rng, &memory, 80), select_runs(&mut rng, &disk, 40)],
        };
        let earlier_requests = bench.engine.stats().requests;
        snapshot = bench.upload("alice", generation, pages, Some(snapshot)).await;
        let (stats, start) = (bench.engine.stats(), Instant::now());
        let references = bench.engine.read_references(&snapshot).await.unwrap();
        let manifest_time = start.elapsed();
        let mut objects = bench.store.objects.lock().split_off("");
        objects.retain(|key, _| !key.contains("/alice/") || references.contains(key));
        let stored_bytes: u64 = references.iter().map(|key| objects[key].0).sum();
        *bench.store.objects.lock() = objects;
        if [1, 2, 20, 50, 200].contains(&generation) {
            bench.restore(&snapshot).await;
            println!(
                "{generation}, {}, {}, {}, {}, {}, {}, {}, {}",
                snapshot.manifest.length,
                manifest_time.as_micros(),
                references.len() - 1,
                stored_bytes / MIB,
                (stats.captured_bytes - initial.captured_bytes) / MIB,
                stats.compacted_bytes / MIB,
                stats.requests - earlier_requests,
                bench.engine.stats().requests - stats.requests - 1,
            );
        }
    }
}

/// Prints the duration of `job`, and the resident memory before it and at its peak.
async fn report_peak_memory(name: &str, job: impl Future) {
    let read_mib = |field| {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix(field)).unwrap();
        line.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
    };
    // Resets VmHWM.
    std::fs::write("/proc/self/clear_refs", "5").unwrap();
    let (initial_mib, start) = (read_mib("VmRSS:"), Instant::now());
    job.await;
    println!("{name}: {:.1?}, {initial_mib} to {} MiB", start.elapsed(), read_mib("VmHWM:"));
}

async fn measure_memory(sample: &Bytes) {
    let bench = Bench::new(sample, EngineConfig::default(), Duration::from_millis(70)).await;
    let snapshot = bench.upload("alice", 1, select_first_pages(256, 0), None).await;
    let upload = bench.upload("discarded", 1, select_first_pages(2048, 10240), None);
    report_peak_memory("1 upload of 12 GiB", upload).await;
    let upload = |sequence| bench.upload("discarded2", sequence, select_first_pages(256, 0), None);
    report_peak_memory("64 uploads of 256 MiB", join_all((1..=64).map(upload))).await;
    let restores = join_all((0..64).map(|_| bench.restore(&snapshot)));
    report_peak_memory("64 restores of 256 MiB", restores).await;
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).filter(|it| it != "--bench").collect();
    let usage =
        "usage: cargo bench --bench engine -- SAMPLE frames|codecs|packs|generations|memory";
    let [path, measurement] = &arguments[..] else { return eprintln!("{usage}") };
    let sample = Bytes::from(std::fs::read(path).unwrap());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        match measurement.as_str() {
            "frames" => measure_frames(&sample).await,
            "codecs" => measure_codecs(&sample),
            "packs" => measure_packs(&sample).await,
            "generations" => measure_generations(&sample).await,
            "memory" => measure_memory(&sample).await,
            _ => eprintln!("{usage}"),
        }
    });
}
