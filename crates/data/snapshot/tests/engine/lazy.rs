//! Lazy restore, hedged reads and the cache.

mod deferral;
mod disk_space;
mod io_scheduler;
mod rewrites;
mod slow_disk;
mod templates;
mod tiers;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use sandplane_lifecycle::StoreId;
use sandplane_runtime_sim::{SimDisk, Simulation};
use sandplane_snapshot::{
    EngineConfig, LoadScope, ObjectCache, PageLoader, RestoreError, ServedFault, SnapshotEngine,
    UploadOptions,
};
use sandplane_vm::{Device, MissingPages, PageFault, Pager, RoaringBitmap, VmError};

use crate::fixture::{Fixture, PACK_BYTES, Session, create_config};
use crate::model::{Contents, GEOMETRY, PAGE_BYTES};
use crate::store::{Fault, LATENCY, Method, TestStore};

const LARGE_CACHE_BYTES: u64 = 1 << 20;
const WORKING_SET: std::ops::Range<u32> = 40..100;

/// The installed and the missing pages of a VM.
#[derive(Default)]
struct ModelPager {
    contents: Mutex<Contents>,
    missing: Mutex<MissingPages>,
    installs: Mutex<Vec<(Device, u32)>>,
    install_error: Mutex<Option<VmError>>,
}

#[async_trait]
impl Pager for ModelPager {
    async fn mark_missing(&self, missing: MissingPages) -> Result<(), VmError> {
        *self.missing.lock() = missing;
        Ok(())
    }

    async fn install_pages(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        data: Bytes,
    ) -> Result<(), VmError> {
        assert_eq!(data.len(), pages.len() as usize * PAGE_BYTES);
        self.install_error.lock().clone().map_or(Ok(()), Err)?;
        for (page, data) in pages.iter().zip(data.chunks(PAGE_BYTES)) {
            if self.missing.lock().pages[device as usize].remove(page) {
                self.contents.lock().insert((device, page), data.to_vec());
                self.installs.lock().push((device, page));
            }
        }
        Ok(())
    }

    async fn get_missing_pages(&self) -> Result<MissingPages, VmError> {
        Ok(self.missing.lock().clone())
    }

    async fn wait_for_fault(&self, _: Option<PageFault>) -> Result<PageFault, VmError> {
        std::future::pending().await
    }
}

impl ModelPager {
    /// Asserts that every page of `session` is missing or installed with its contents. Returns the
    /// missing memory pages and disk pages.
    fn check_contents(&self, session: &Session) -> [Vec<u32>; 2] {
        let missing = self.missing.lock().pages.clone();
        let mut expected = session.vm.contents.clone();
        expected.retain(|(device, page), _| !missing[*device as usize].contains(*page));
        assert!(*self.contents.lock() == expected);
        missing.map(|pages| pages.iter().collect())
    }
}

/// A host with an empty disk, and a saved session that has 8 packs of memory and a template.
struct LazyFixture {
    fixture: Fixture,
    disk: SimDisk,
    session: Session,
}

fn run_lazy_test(test: impl AsyncFnOnce(LazyFixture)) {
    let simulation = Simulation::new(0).with_time_limit(Duration::from_secs(10_000));
    let process = simulation.start_process("host");
    let store = Arc::new(TestStore::new(process.runtime()));
    let fixture = Fixture::new(process.runtime(), store, create_config());
    simulation.block_on(async {
        fixture.engine.write_cluster_marker(StoreId::FIRST).await.unwrap();
        let mut session = fixture.create_template_session().await;
        session.vm.write(Device::Memory, 0..256, 2);
        session.vm.write(Device::Disk, 10..12, 2);
        session.vm.write(Device::Disk, 13..14, 0);
        let mut options = UploadOptions::default();
        options.working_set.expected_pages = [WORKING_SET.collect(), RoaringBitmap::from([200])];
        let upload = fixture.engine.upload_with_options(session.create_request(true), options);
        session.record_snapshot(upload.await.unwrap());
        test(LazyFixture { fixture, disk: process.machine().disk(), session }).await;
    });
}

impl LazyFixture {
    async fn start_engine(&self, cache_bytes: u64, hedge_percent: u32) -> SnapshotEngine {
        let Fixture { runtime, store, .. } = &self.fixture;
        let cache = ObjectCache::open(runtime.clone(), Arc::new(self.disk.clone()), cache_bytes);
        let config = EngineConfig {
            range_bytes: PACK_BYTES / 4,
            urgent_batch_bytes: PACK_BYTES / 4,
            install_chunk_bytes: PACK_BYTES / 4,
            read_around_bytes: 8 * PAGE_BYTES as u32,
            hedge_percent,
            ..create_config()
        };
        let (cluster, cache) = ("blue".parse().unwrap(), Some(cache.await));
        let engine =
            SnapshotEngine::with_cache(runtime.clone(), store.clone(), cluster, config, cache);
        engine.set_store_id(StoreId::FIRST);
        engine
    }

    async fn restore_lazily(&self, engine: &SnapshotEngine) -> (Arc<ModelPager>, Arc<PageLoader>) {
        let (pager, session) = (Arc::new(ModelPager::default()), &self.session);
        let open = engine.open_snapshot(session.saved.as_ref().unwrap(), session.template.as_ref());
        let install = open.await.unwrap().install_working_set(pager.clone(), GEOMETRY);
        let (loader, device_state) = install.await.unwrap();
        assert_eq!(device_state, session.vm.format_device_state());
        (pager, loader)
    }

    /// Loads every page, and returns the number of bytes that the store supplied.
    async fn restore_fully(&self, engine: &SnapshotEngine) -> u64 {
        let previous_bytes = engine.stats().downloaded_bytes;
        let (pager, loader) = self.restore_lazily(engine).await;
        loader.load_pages(LoadScope::All).await.unwrap();
        assert!(pager.check_contents(&self.session).iter().all(Vec::is_empty));
        // Simulated time passes only once the writes to the cache have started.
        self.fixture.runtime.sleep(LATENCY).await;
        engine.stats().downloaded_bytes - previous_bytes
    }

    async fn measure_restore(&self, engine: &SnapshotEngine) -> Duration {
        let started_at = self.fixture.runtime.now();
        self.restore_lazily(engine).await;
        self.fixture.runtime.now() - started_at
    }

    /// Starts an engine whose cache holds the template, and nothing of the session.
    async fn start_engine_with_warm_template(&self, hedge_percent: u32) -> SnapshotEngine {
        let engine = self.start_engine(LARGE_CACHE_BYTES, hedge_percent).await;
        let open = engine.open_snapshot(self.session.template.as_ref().unwrap(), None);
        let install =
            open.await.unwrap().install_working_set(Arc::new(ModelPager::default()), GEOMETRY);
        install.await.unwrap().0.load_pages(LoadScope::Session).await.unwrap();
        self.fixture.runtime.sleep(LATENCY).await;
        engine
    }
}

#[test]
fn working_set_arrives_in_the_round_of_the_manifest() {
    run_lazy_test(async |host| {
        let engine = host.start_engine_with_warm_template(0).await;
        let started_at = host.fixture.runtime.now();
        let (pager, loader) = host.restore_lazily(&engine).await;
        assert_eq!((host.fixture.runtime.now() - started_at).div_duration_f64(LATENCY) as u32, 1);
        let [memory, disk] = pager.check_contents(&host.session);
        assert_eq!(memory, (0..256).filter(|it| !WORKING_SET.contains(it)).collect::<Vec<_>>());
        assert_eq!(disk, (0..256).filter(|it| ![13, 200].contains(it)).collect::<Vec<_>>());

        loader.load_pages(LoadScope::Session).await.unwrap();
        let [memory, disk] = pager.check_contents(&host.session);
        assert_eq!((memory.len(), disk.len()), (0, 252));
        host.fixture.store.set_faults(|_, _| Some(Fault::Fail));
        let fault = PageFault { device: Device::Disk, page: 8 };
        assert_eq!(loader.serve_fault(fault).await.unwrap(), ServedFault::Cache);
        let [_, disk] = pager.check_contents(&host.session);
        assert_eq!(disk[..10], [0, 1, 2, 3, 4, 5, 6, 7, 12, 14]);
        loader.read_ahead(fault).await.unwrap();
        let [_, disk] = pager.check_contents(&host.session);
        assert_eq!(disk[..8], [0, 1, 2, 3, 4, 5, 21, 22]);
    });
}

#[test]
fn sequential_faults_load_growing_ranges() {
    run_lazy_test(async |host| {
        let (pager, loader) = host.restore_lazily(&host.start_engine(0, 0).await).await;
        let mut fault_pages = vec![32];
        for _ in 0..4 {
            let page = *fault_pages.last().unwrap();
            loader.serve_fault(PageFault { device: Device::Disk, page }).await.unwrap();
            let [_, disk] = pager.check_contents(&host.session);
            fault_pages.extend(disk.into_iter().find(|it| *it > page));
        }
        assert_eq!(fault_pages, [32, 40, 56, 64, 96]);
    });
}

#[test]
fn stalled_read_is_hedged_unless_hedging_is_disabled() {
    const STALL: Duration = Duration::from_secs(5);
    for (hedge_percent, expected_count) in [(30, 1), (0, 0)] {
        run_lazy_test(async |host| {
            let engine = host.start_engine_with_warm_template(hedge_percent).await;
            let mut stall = Some(Fault::Delay(STALL));
            host.fixture.store.set_faults(move |_, key| stall.take_if(|_| key.ends_with(".pack")));
            assert_eq!(host.measure_restore(&engine).await < STALL, hedge_percent > 0);
            assert_eq!(engine.stats().hedged_reads, expected_count);
        });
    }
}

#[test]
fn urgent_reads_are_sent_twice_unless_the_store_throttles() {
    run_lazy_test(async |host| {
        let engine = host.start_engine(0, 100).await;
        let count_hedges = async || {
            let before = engine.stats();
            host.restore_lazily(&engine).await;
            let after = engine.stats();
            (after.hedged_reads - before.hedged_reads, after.requests - before.requests)
        };
        let (hedge_count, request_count) = count_hedges().await;
        assert_eq!(2 * hedge_count, request_count);
        let mut request_index = 0;
        host.fixture.store.set_faults(move |_, _| {
            request_index += 1;
            (request_index % 5 == 0).then_some(Fault::Fail)
        });
        for _ in 0..10 {
            count_hedges().await;
        }
        assert_eq!(count_hedges().await.0, 0);
    });
}

#[test]
fn slow_store_exhausts_the_hedging_budget() {
    run_lazy_test(async |host| {
        let engine = host.start_engine(0, 10).await;
        // Each read is slower than all earlier ones, and so than the hedging delay.
        let mut delay = Duration::from_secs(1);
        host.fixture.store.set_faults(move |_, _| {
            delay += Duration::from_millis(1);
            Some(Fault::Delay(delay))
        });
        for _ in 0..100 {
            host.restore_lazily(&engine).await;
        }
        let stats = engine.stats();
        let read_count = stats.requests - stats.hedged_reads;
        assert!(
            (read_count / 10..=read_count / 10 + 32).contains(&stats.hedged_reads),
            "{stats:?}"
        );
    });
}

#[test]
fn damaged_first_answers_are_read_again() {
    for fault in [Fault::Fail, Fault::FlipBit(999), Fault::Truncate, Fault::HideObject] {
        run_lazy_test(async |host| {
            let mut faults = std::iter::repeat_n(fault, 12);
            host.fixture
                .store
                .set_faults(move |method, _| faults.next().filter(|_| method == Method::Get));
            host.restore_fully(&host.start_engine(LARGE_CACHE_BYTES, 30).await).await;
        });
    }
}

#[test]
fn corrupt_frame_stays_missing_and_its_neighbours_load() {
    run_lazy_test(async |host| {
        let engine = host.start_engine(0, 0).await;
        let (pager, loader) = host.restore_lazily(&engine).await;
        let store = &host.fixture.store;
        for key in store.find_keys("templates", ".pack") {
            let mut data = store.objects.lock()[&key].to_vec();
            *data.last_mut().unwrap() ^= 1;
            store.objects.lock().insert(key, data.into());
        }
        let serve_fault = |page| loader.serve_fault(PageFault { device: Device::Disk, page });
        assert!(matches!(serve_fault(31).await, Err(RestoreError::Corrupt(_))));
        serve_fault(27).await.unwrap();
        assert!(matches!(loader.load_pages(LoadScope::All).await, Err(RestoreError::Corrupt(_))));
        let [memory, disk] = pager.check_contents(&host.session);
        assert!(memory.is_empty() && disk.contains(&31) && !disk.contains(&27));
    });
}

#[test]
fn nothing_is_downloaded_again_while_installs_fail() {
    run_lazy_test(async |host| {
        let engine = host.start_engine(0, 0).await;
        let (pager, loader) = host.restore_lazily(&engine).await;
        *pager.install_error.lock() = Some(VmError::from_io("access pages", "the disk is full"));
        let count_requests = async || {
            assert!(matches!(
                loader.load_pages(LoadScope::All).await,
                Err(RestoreError::Writer(_))
            ));
            engine.stats().requests
        };
        assert_eq!(count_requests().await, count_requests().await);
        *pager.install_error.lock() = None;
        loader.load_pages(LoadScope::All).await.unwrap();
        assert!(pager.check_contents(&host.session).iter().all(Vec::is_empty));
    });
}

#[test]
fn new_engine_continues_from_the_snapshot_that_the_vm_names() {
    run_lazy_test(async |host| {
        let (pager, _) = host.restore_lazily(&host.start_engine(0, 0).await).await;
        let engine = host.start_engine(0, 0).await;
        let loader = engine.continue_restore(pager.clone(), GEOMETRY, None).await.unwrap().unwrap();
        loader.load_pages(LoadScope::Session).await.unwrap();
        // Only the template's pages remain, since there is no cache to hold them.
        assert_eq!(pager.check_contents(&host.session).map(|it| it.len()), [0, 252]);
        loader.load_pages(LoadScope::All).await.unwrap();
        assert!(pager.check_contents(&host.session).iter().all(Vec::is_empty));
        assert!(engine.continue_restore(pager, GEOMETRY, None).await.unwrap().is_none());
    });
}

#[test]
fn cache_survives_a_restart_and_its_damage_costs_only_downloads() {
    run_lazy_test(async |host| {
        let restore =
            async || host.restore_fully(&host.start_engine(LARGE_CACHE_BYTES, 0).await).await;
        assert!(restore().await > 0);
        assert_eq!(restore().await, 0);
        let mut image = host.disk.take_image();
        image.files.values_mut().for_each(|data| *data.last_mut().unwrap() ^= 1);
        host.disk.restore_image(image);
        assert!(restore().await > 0);
        assert_eq!(restore().await, 0);
        host.disk.erase();
        host.disk.set_full(true);
        assert!(restore().await > 0);
    });
}

#[test]
fn cache_stays_within_its_capacity() {
    run_lazy_test(async |host| {
        for cache_bytes in [LARGE_CACHE_BYTES, 4 * u64::from(PACK_BYTES), 0] {
            assert!(host.restore_fully(&host.start_engine(cache_bytes, 0).await).await > 0);
            let used_bytes: usize = host.disk.take_image().files.values().map(Vec::len).sum();
            assert!(used_bytes as u64 <= cache_bytes, "{used_bytes} of {cache_bytes}");
        }
    });
}

#[test]
fn restore_downloads_only_what_another_host_has_saved() {
    run_lazy_test(async |mut host| {
        let engine = host.start_engine_with_warm_template(0).await;
        let cold_bytes = host.restore_fully(&engine).await;
        let other_engine = host.fixture.engine.clone();
        for (uploader, is_other) in [(&engine, false), (&other_engine, true)] {
            host.session.vm.write(Device::Memory, 300..301, u64::from(is_other) + 1);
            let snapshot = uploader.upload(host.session.create_request(true)).await.unwrap();
            host.session.record_snapshot(snapshot);
            let downloaded_bytes = host.restore_fully(&engine).await;
            assert_eq!((downloaded_bytes >= cold_bytes, downloaded_bytes > 0), (false, is_other));
        }
    });
}

#[test]
fn congested_disk_slows_a_background_load_and_not_a_resume() {
    let measure_load = |stall_duration| {
        let mut durations = [Duration::ZERO; 2];
        run_lazy_test(async |host| {
            let (engine, runtime) = (host.start_engine(0, 0).await, &host.fixture.runtime);
            host.disk.stall_syncs(stall_duration);
            let started_at = runtime.now();
            let (pager, loader) = host.restore_lazily(&engine).await;
            durations[0] = runtime.now() - started_at;
            loader.load_pages(LoadScope::Session).await.unwrap();
            durations[1] = runtime.now() - started_at;
            assert!(pager.check_contents(&host.session)[0].is_empty());
        });
        durations
    };
    let (idle, congested) = (measure_load(Duration::ZERO), measure_load(Duration::from_secs(600)));
    assert_eq!(congested[0], idle[0]);
    let is_slowed =
        (idle[1] + Duration::from_secs(2)..Duration::from_secs(60)).contains(&congested[1]);
    assert!(is_slowed, "{idle:?} and {congested:?}");
}

/// Changes a page in the last frame of the pack `key`, and gives its frame a matching checksum.
fn forge_last_frame(store: &TestStore, key: &str) {
    const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
    let mut data = store.objects.lock()[key].to_vec();
    let starts: Vec<_> =
        (0..data.len()).filter(|&it| data[it..].starts_with(&ZSTD_MAGIC)).collect();
    let frame = starts[starts.len() - 1]..data.len() - 16;
    let plain = zstd::decode_all(&data[frame.clone()]).unwrap();
    let is_forged = |index: &usize| {
        let mut forged = data[frame.clone()].to_vec();
        forged[index - frame.start] ^= 1;
        zstd::decode_all(&forged[..]).is_ok_and(|it| it.len() == plain.len() && it != plain)
    };
    let index = frame.clone().find(is_forged).unwrap();
    data[index] ^= 1;
    let mut checksum_key = [0; 32];
    let id = key.rsplit_once('/').unwrap().1.trim_end_matches(".pack");
    hex::decode_to_slice(id, &mut checksum_key[..16]).unwrap();
    checksum_key[16] = starts.len() as u8 - 1;
    let checksum = blake3::keyed_hash(&checksum_key, &data[frame.clone()]);
    data[frame.end..].copy_from_slice(&checksum.as_bytes()[..16]);
    store.objects.lock().insert(key.to_owned(), data.into());
}

#[test]
fn changed_frame_with_a_matching_checksum_is_never_restored_and_fails_each_verification() {
    for directory in ["/alice/", "/templates/"] {
        run_lazy_test(async |lazy| {
            let (Fixture { engine, store, .. }, session) = (&lazy.fixture, &lazy.session);
            store.find_keys(directory, ".pack").iter().for_each(|key| forge_last_frame(store, key));
            let saved = session.saved.as_ref().unwrap();
            let owner = session.template.as_ref().filter(|_| directory == "/templates/");
            let host_engine = lazy.start_engine(LARGE_CACHE_BYTES, 0).await;
            let pager = Arc::new(ModelPager::default());
            let open = host_engine.open_snapshot(saved, session.template.as_ref()).await.unwrap();
            let (loader, install) = open.start_restore(pager.clone(), GEOMETRY).await.unwrap();
            let device = if owner.is_some() { Device::Disk } else { Device::Memory };
            let serve_faults = async {
                for page in 16..256 {
                    loader.serve_fault(PageFault { device, page }).await?;
                }
                Ok(())
            };
            let load = async {
                install.await?;
                loader.load_pages(LoadScope::All).await
            };
            for result in [
                serve_faults.await,
                load.await,
                lazy.fixture.check_restore(saved, &session.vm).await,
                engine.verify(saved).await,
                engine.verify_objects(owner.unwrap_or(saved)).await.map(drop),
            ] {
                let Err(RestoreError::Corrupt(object)) = result else { panic!("{result:?}") };
                assert!(object.cause.contains("hash in the index"), "{object}");
            }
            pager.check_contents(session);
        });
    }
}
