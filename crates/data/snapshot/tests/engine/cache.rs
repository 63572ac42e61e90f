//! Removal of cache files: deleted sessions, replaced packs and a full disk.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use sandplane_lifecycle::{ReadBackPlan, StoreId};
use sandplane_runtime::{Disk, DiskSpace, File, FileMetadata, Runtime};
use sandplane_runtime_sim::{DiskImage, SimDisk, Simulation};
use sandplane_snapshot::{ObjectCache, PinSelection, SnapshotEngine, format_cache_file_name};
use sandplane_vm::Device;

use crate::fixture::{Fixture, PAGES_PER_PACK, Session, create_config};
use crate::store::TestStore;

const CACHE_BYTES: u64 = 1 << 30;
const DISK_BYTES: u64 = 4 << 20;
const RESERVE_BYTES: u64 = DISK_BYTES / 2;
const SECOND: Duration = Duration::from_secs(1);

#[derive(Default)]
struct DiskState {
    /// Space that files outside the cache occupy.
    external_bytes: u64,
    open_delay: Duration,
    next_open_error: Option<io::ErrorKind>,
    is_removal_failing: bool,
    removal_count: usize,
    space_query_count: usize,
}

/// A disk of `DISK_BYTES` with faults.
struct TestDisk {
    inner: SimDisk,
    runtime: Runtime,
    state: Mutex<DiskState>,
}

impl TestDisk {
    fn get_used_bytes(&self) -> u64 {
        self.inner.take_image().files.values().map(|data| data.len() as u64).sum()
    }

    fn count_files(&self, session: &Session) -> usize {
        let names = self.inner.list_file_names();
        let owners = names.iter().filter_map(|name| ObjectCache::parse_file_session(name));
        owners.filter(|owner| *owner == session.name).count()
    }
}

#[async_trait]
impl Disk for TestDisk {
    async fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let delay = self.state.lock().open_delay;
        self.runtime.sleep(delay).await;
        self.state.lock().next_open_error.take().map_or(Ok(()), Err)?;
        self.inner.open(name).await
    }

    async fn get_metadata(&self, name: &str) -> io::Result<FileMetadata> {
        self.inner.get_metadata(name).await
    }

    async fn list(&self) -> io::Result<Vec<String>> {
        self.inner.list().await
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename(from, to).await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.state.lock().removal_count += 1;
        if self.state.lock().is_removal_failing {
            return Err(io::ErrorKind::ReadOnlyFilesystem.into());
        }
        self.inner.remove(name).await
    }

    async fn sync_directory(&self) -> io::Result<()> {
        self.inner.sync_directory().await
    }

    fn is_congested(&self) -> bool {
        self.inner.is_congested()
    }

    async fn get_space(&self) -> io::Result<DiskSpace> {
        let mut state = self.state.lock();
        state.space_query_count += 1;
        let used_bytes = self.get_used_bytes() + state.external_bytes;
        Ok(DiskSpace {
            total_bytes: DISK_BYTES,
            available_bytes: DISK_BYTES.saturating_sub(used_bytes),
        })
    }
}

pub(crate) struct CacheFixture {
    pub(crate) fixture: Fixture,
    disk: Arc<TestDisk>,
    cache: Arc<ObjectCache>,
}

pub(crate) fn run_cache_test(test: impl AsyncFnOnce(CacheFixture)) {
    run_test_with_capacity(CACHE_BYTES, test);
}

fn run_test_with_capacity(capacity_bytes: u64, test: impl AsyncFnOnce(CacheFixture)) {
    let simulation = Simulation::new(1);
    let process = simulation.start_process("host");
    let (runtime, inner) = (process.runtime(), process.machine().disk());
    let disk = Arc::new(TestDisk { inner, runtime: runtime.clone(), state: Mutex::default() });
    simulation.block_on(async {
        let store = Arc::new(TestStore::new(runtime.clone()));
        let cache = ObjectCache::open(runtime.clone(), disk.clone(), capacity_bytes).await;
        let engine = SnapshotEngine::with_cache(
            runtime.clone(),
            store.clone(),
            "blue".parse().unwrap(),
            create_config(),
            Some(cache.clone()),
        );
        engine.write_cluster_marker(StoreId::FIRST).await.unwrap();
        engine.set_store_id(StoreId::FIRST);
        test(CacheFixture { fixture: Fixture { runtime, store, engine }, disk, cache }).await;
    });
}

impl CacheFixture {
    /// Uploads a session of four packs, and waits one second for the cache writes.
    async fn save_session(&self, name: &str) -> Session {
        let mut session = Session::with_packs(name, 4);
        self.fixture.save_session(&mut session, false).await;
        self.fixture.runtime.sleep(SECOND).await;
        session
    }

    async fn reopen_cache(&self, capacity_bytes: u64) -> Arc<ObjectCache> {
        ObjectCache::open(self.fixture.runtime.clone(), self.disk.clone(), capacity_bytes).await
    }

    /// Returns the engine of a new agent that has registered in `cluster`.
    async fn restart_engine(&self, cluster: &str) -> SnapshotEngine {
        let (runtime, store) = (self.fixture.runtime.clone(), self.fixture.store.clone());
        let cache = Some(self.reopen_cache(CACHE_BYTES).await);
        SnapshotEngine::with_cache(runtime, store, cluster.parse().unwrap(), create_config(), cache)
    }

    async fn erase_sessions(&self) {
        let engine = &self.fixture.engine;
        engine.erase_cached_sessions(&engine.list_cached_sessions()).await;
    }

    async fn save_and_pin_session(&self, name: &str) -> Session {
        let session = self.save_session(name).await;
        self.read_back_session(&session).await;
        session
    }

    async fn read_back_session(&self, session: &Session) {
        let (snapshot, is_final, interrupted_upload) = (session.saved.clone().unwrap(), true, None);
        let plan =
            ReadBackPlan { snapshot, is_final, interrupted_upload, includes_own_packs: true };
        let engine = &self.fixture.engine;
        engine.read_back(&plan, &Default::default(), &Default::default()).await.unwrap();
    }
}

#[test]
fn sessions_are_listed_and_removed_separately_after_a_restart() {
    run_cache_test(async |host| {
        host.fixture.create_template_session().await;
        host.fixture.runtime.sleep(SECOND).await;
        let template_files = host.disk.inner.list_file_names();
        assert!(!template_files.is_empty());
        let mut sessions = Vec::new();
        for name in ["a", "a-1", "a.pack", "a_", "base", &"z".repeat(128)] {
            sessions.push(host.save_session(name).await);
        }
        assert!(host.disk.inner.list_file_names().iter().all(|name| name.len() <= 255));
        let engine = host.restart_engine("blue").await;
        for (index, session) in sessions.iter().enumerate() {
            let mut listed = engine.list_cached_sessions();
            listed.sort();
            assert!(listed.iter().eq(sessions[index..].iter().map(|it| &it.name)), "{listed:?}");
            assert_eq!(host.disk.count_files(session), 5);
            engine.erase_cached_sessions(&listed[..1]).await;
        }
        assert_eq!(host.disk.inner.list_file_names(), template_files);
    });
}

#[test]
fn lender_keeps_the_files_that_the_store_has_or_that_a_fork_has_pinned() {
    run_cache_test(async |host| {
        let (engine, parent) = (&host.fixture.engine, host.save_session("parent").await);
        let mut child = Session { name: "child".parse().unwrap(), ..parent.clone() };
        let snapshot = host.fixture.save_session(&mut child, true).await;
        let count_after_purge = async || {
            let find_roots = |_| async { Ok(Some(Vec::new())) };
            engine.remove_collected_cache_files(&parent.name, find_roots).await.unwrap();
            host.fixture.runtime.sleep(SECOND).await;
            host.disk.count_files(&parent)
        };
        assert_eq!(count_after_purge().await, 5);
        let pin = engine.pin_lender_objects(&snapshot).await;
        engine.delete_objects(&host.fixture.store.find_keys("parent", ".pack")[..3]).await.unwrap();
        assert_eq!(count_after_purge().await, 5);
        drop(pin);
        assert_eq!(count_after_purge().await, 2);
    });
}

#[test]
fn write_that_races_a_removal_leaves_no_unlisted_file() {
    run_cache_test(async |host| {
        host.disk.state.lock().open_delay = 10 * SECOND;
        let session = host.save_session("alice").await;
        host.erase_sessions().await;
        host.fixture.runtime.sleep(20 * SECOND).await;
        assert_eq!(host.disk.count_files(&session), 0);

        host.save_session("alice").await;
        assert_eq!(host.fixture.engine.list_cached_sessions(), [session.name]);
    });
}

#[test]
fn failed_removal_is_retried() {
    run_cache_test(async |host| {
        let session = host.save_session("alice").await;
        host.disk.state.lock().is_removal_failing = true;
        host.erase_sessions().await;
        assert_eq!(host.disk.count_files(&session), 5);
        host.disk.state.lock().is_removal_failing = false;
        host.cache.remove_orphaned_files().await;
        assert_eq!(host.disk.count_files(&session), 0);
    });
}

#[test]
fn opening_removes_files_without_an_owner_and_those_of_a_disabled_cache() {
    run_cache_test(async |host| {
        let session = host.save_session("alice").await;
        let DiskImage { mut files } = host.disk.inner.take_image();
        let hashed_name = format!("{}-{}.cached", "0".repeat(16), "1".repeat(32));
        files.extend([(hashed_name.clone(), vec![1]), ("notes.txt".to_owned(), vec![1])]);
        host.disk.inner.restore_image(DiskImage { files });
        host.reopen_cache(CACHE_BYTES).await;
        assert!(!host.disk.inner.list_file_names().contains(&hashed_name));
        assert_eq!(host.disk.count_files(&session), 5);
        host.reopen_cache(0).await;
        assert_eq!(host.disk.inner.list_file_names(), ["notes.txt"]);
    });
}

#[test]
fn other_cluster_neither_scrubs_nor_erases_the_files_of_a_session_with_the_same_id() {
    run_cache_test(async |host| {
        let session = host.save_and_pin_session("alice").await;
        let engine = host.restart_engine("green").await;
        assert_eq!(engine.list_cached_sessions(), []);
        assert!(engine.list_due_pins(PinSelection::All, 100).is_empty());
        engine.erase_cached_sessions(std::slice::from_ref(&session.name)).await;
        assert_eq!(host.disk.count_files(&session), 5);
        assert!(engine.may_have_pins());
        assert_eq!(
            host.restart_engine("blue").await.list_due_pins(PinSelection::All, 100).len(),
            4
        );
    });
}

#[test]
fn lender_keeps_the_files_that_the_store_has_lost_and_stores_them_again() {
    run_cache_test(async |host| {
        let (engine, parent) = (&host.fixture.engine, host.save_session("parent").await);
        engine.write_challenge(1).await.unwrap();
        assert!(engine.answer_challenge(1).await.unwrap());
        let keys = host.fixture.store.find_keys("parent", ".pack");
        engine.delete_objects(&keys[..3]).await.unwrap();
        for (roots, pack_count) in [(None, 1), (Some(Vec::from_iter(parent.saved.clone())), 4)] {
            let find_roots = |_| async { Ok(roots.clone()) };
            engine.remove_collected_cache_files(&parent.name, find_roots).await.unwrap();
            assert_eq!(host.disk.count_files(&parent), 5);
            assert_eq!(host.fixture.store.find_keys("parent", ".pack").len(), pack_count);
        }
    });
}

#[test]
fn scrub_sends_one_request_for_each_intact_pack() {
    run_cache_test(async |host| {
        host.save_and_pin_session("alice").await;
        let engine = &host.fixture.engine;
        engine.write_challenge(1).await.unwrap();
        assert!(engine.answer_challenge(1).await.unwrap());
        let request_count = engine.stats().requests;
        for pin in engine.list_due_pins(PinSelection::All, 100) {
            engine.scrub_pin(&pin, PinSelection::All, |_| async { Ok(None) }).await.unwrap();
        }
        assert_eq!((engine.stats().requests - request_count, engine.get_pinned_bytes()), (4, 0));
    });
}

#[test]
fn writes_keep_the_reserve_free() {
    run_cache_test(async |host| {
        let old_session = host.save_session("alice").await;
        let usable_bytes = host.disk.get_used_bytes() * 3;
        host.disk.state.lock().external_bytes = DISK_BYTES - RESERVE_BYTES - usable_bytes;
        for name in ["bob", "carol", "dave", "erin"] {
            let session = host.save_session(name).await;
            assert_eq!(host.disk.count_files(&session), 5);
            assert!(host.disk.get_used_bytes() <= usable_bytes);
        }
        assert_eq!(host.disk.count_files(&old_session), 0);
    });
}

#[test]
fn cache_shrinks_when_another_writer_fills_the_disk_and_grows_afterwards() {
    run_cache_test(async |host| {
        let runtime = &host.fixture.runtime;
        let _task = runtime.spawn(host.cache.clone().watch_free_space());
        host.save_session("alice").await;
        let recent_session = host.save_session("bob").await;
        let usable_bytes = host.disk.get_used_bytes() * 3 / 4;
        host.disk.state.lock().external_bytes = DISK_BYTES - RESERVE_BYTES - usable_bytes;
        runtime.sleep(SECOND).await;
        assert!(host.disk.get_used_bytes() <= usable_bytes);
        assert_eq!(host.cache.get_capacity_bytes(), usable_bytes);
        assert_eq!(host.disk.count_files(&recent_session), 5);

        host.disk.state.lock().external_bytes = DISK_BYTES;
        host.save_session("carol").await;
        assert_eq!((host.disk.get_used_bytes(), host.cache.get_capacity_bytes()), (0, 0));

        host.disk.state.lock().external_bytes = 0;
        let session = host.save_session("dave").await;
        assert_eq!(host.disk.count_files(&session), 5);
    });
}

#[test]
fn full_disk_that_refuses_removals_causes_no_busy_loop() {
    run_cache_test(async |host| {
        host.save_session("alice").await;
        let file_count = host.disk.inner.list_file_names().len();
        *host.disk.state.lock() = DiskState {
            external_bytes: DISK_BYTES,
            is_removal_failing: true,
            ..DiskState::default()
        };
        let watch = host.cache.clone().watch_free_space();
        host.fixture.runtime.timeout(60 * SECOND, watch).await.unwrap_err();
        let state = host.disk.state.lock();
        assert_eq!(state.removal_count, file_count);
        assert!(state.space_query_count <= 610, "{} queries", state.space_query_count);
    });
}

#[test]
fn write_that_lacks_space_evicts_half_of_the_cache() {
    for error in [io::ErrorKind::StorageFull, io::ErrorKind::QuotaExceeded] {
        run_cache_test(async |host| {
            let old_session = host.save_session("alice").await;
            host.save_session("bob").await;
            host.disk.state.lock().next_open_error = Some(error);
            let session = host.save_session("carol").await;
            assert_eq!([&old_session, &session].map(|it| host.disk.count_files(it)), [0, 4]);
        });
    }
}

#[test]
fn stored_range_reports_its_eviction() {
    run_cache_test(async |host| {
        let (cache, key) = (&host.cache, "00/blue/templates/base/01/02.pack");
        assert!(cache.watch_eviction(key).is_none());
        assert!(cache.store_range(key, 0, "data".into()).await);
        let eviction = cache.watch_eviction(key).unwrap();
        assert!(cache.store_range(key, 4, "data".into()).await);
        assert!(host.fixture.runtime.timeout(SECOND, eviction.clone()).await.is_err());
        host.disk.state.lock().external_bytes = DISK_BYTES;
        assert!(!cache.store_range(key, 8, "data".into()).await);
        assert!(host.fixture.runtime.timeout(SECOND, eviction).await.is_ok());
    });
}

#[test]
fn watched_file_is_evicted_last() {
    run_cache_test(async |host| {
        let key = "00/blue/templates/base/01/02.pack";
        assert!(host.cache.store_range(key, 0, "data".into()).await);
        let eviction = host.cache.watch_eviction(key);
        let old_session = host.save_session("alice").await;
        let usable_bytes = host.disk.get_used_bytes() * 3 / 4;
        host.disk.state.lock().external_bytes = DISK_BYTES - RESERVE_BYTES - usable_bytes;
        host.save_session("bob").await;
        assert_eq!(host.disk.count_files(&old_session), 0);
        assert!(host.cache.watch_eviction(key).is_some());
        drop(eviction);
        host.save_session("carol").await;
        assert!(host.cache.watch_eviction(key).is_none());
    });
}

#[test]
fn packs_that_an_upload_replaces_stay_and_are_evicted_first() {
    let session_bytes = measure_session_bytes();
    run_cache_test(async |host| {
        let other_session = host.save_session("alice-2").await;
        let mut session = host.save_session("alice").await;
        session.vm.write(Device::Memory, 0..3 * PAGES_PER_PACK, 2);
        host.fixture.save_session(&mut session, true).await;
        host.fixture.collect_garbage(&session).await;
        assert_eq!(host.disk.count_files(&session), 9);
        let kept_bytes = host.disk.get_used_bytes() - session_bytes * 2 / 3;
        host.disk.state.lock().external_bytes = DISK_BYTES - RESERVE_BYTES - kept_bytes;
        let watch = host.cache.clone().watch_free_space();
        host.fixture.runtime.timeout(SECOND, watch).await.unwrap_err();
        let objects = host.fixture.engine.list_session_objects(&session.name).await.unwrap();
        let names = host.disk.inner.list_file_names();
        assert!(objects.iter().all(|object| names.contains(&format_cache_file_name(&object.key))));
        assert_eq!(host.disk.count_files(&session), objects.len());
        assert_eq!(host.disk.count_files(&other_session), 5);
    });
}

#[test]
fn full_cache_evicts_superseded_files_first_and_predicted_files_last() {
    run_cache_test(async |host| {
        let mut sessions = Vec::new();
        for name in ["old", "new", "moved"] {
            let session = host.save_session(name).await;
            let keys = host.fixture.engine.read_references(session.saved.as_ref().unwrap()).await;
            let (packs, manifests): (Vec<_>, Vec<_>) =
                keys.unwrap().into_iter().partition(|key| key.ends_with(".pack"));
            host.cache.record_snapshot(
                &manifests[0],
                packs.iter().cloned(),
                packs[..1].iter().cloned(),
            );
            sessions.push(session);
        }
        host.cache.mark_superseded(&[sessions[2].name.clone()]);
        let count_files = || Vec::from_iter(sessions.iter().map(|it| host.disk.count_files(it)));
        let evict_bytes = async |byte_count: u64| {
            let kept_bytes = host.disk.get_used_bytes() - byte_count;
            host.disk.state.lock().external_bytes = DISK_BYTES - RESERVE_BYTES - kept_bytes;
            let watch = host.cache.clone().watch_free_space();
            host.fixture.runtime.timeout(SECOND, watch).await.unwrap_err();
        };
        // A session has a manifest and four packs, one of which is predicted.
        let session_bytes = host.disk.get_used_bytes() / 3;
        evict_bytes(session_bytes - 64).await;
        assert_eq!(count_files(), [5, 5, 0]);
        evict_bytes(session_bytes * 7 / 8).await;
        assert_eq!(count_files(), [2, 4, 0]);
    });
}

#[test]
fn read_back_caches_evicted_packs_again_without_a_pin() {
    run_test_with_capacity(measure_session_bytes() * 5 / 4, async |host| {
        let (engine, session) = (&host.fixture.engine, host.save_session("a").await);
        host.save_session("b").await;
        assert_eq!(host.disk.count_files(&session), 1);
        host.read_back_session(&session).await;
        host.fixture.runtime.sleep(SECOND).await;
        assert_eq!((host.disk.count_files(&session), engine.get_pinned_bytes()), (5, 0));
    });
}

/// Returns the bytes that a session of `save_session` takes in the cache.
fn measure_session_bytes() -> u64 {
    let mut byte_count = 0;
    run_cache_test(async |host| {
        host.save_session("a").await;
        byte_count = host.cache.get_used_bytes();
    });
    byte_count
}

#[test]
fn scrub_reads_only_the_pins_that_the_cache_will_evict_next() {
    run_test_with_capacity(measure_session_bytes() * 5 + 100, async |host| {
        let engine = &host.fixture.engine;
        for name in ["a", "b", "c", "d"] {
            host.save_and_pin_session(name).await;
        }
        assert!(engine.get_pinned_bytes() > host.cache.get_capacity_bytes() * 2 / 3);
        assert!(engine.list_due_pins(PinSelection::Space, 100).is_empty());

        host.save_session("e").await;
        host.cache.mark_superseded(&["c".parse().unwrap()]);
        let pins = engine.list_due_pins(PinSelection::Space, 100);
        assert!((1..=4).contains(&pins.len()), "{pins:?}");
        assert!(pins.iter().all(|pin| format!("{pin:?}").contains("/sessions/c/")), "{pins:?}");
    });
}

#[test]
fn uploads_compact_further_only_while_recent_sessions_overfill_the_cache() {
    let session_bytes = measure_session_bytes();
    for (idle_time, is_compacted) in [(SECOND, true), (SECOND * 600, false)] {
        run_test_with_capacity(session_bytes * 4, async |host| {
            for name in ["a", "b", "c"] {
                host.save_session(name).await;
            }
            host.fixture.runtime.sleep(idle_time).await;
            let mut session = host.save_session("d").await;
            // The stored bytes reach 1.7 times the live ones.
            for start in (0..4).map(|index| index * PAGES_PER_PACK) {
                session.vm.write(Device::Memory, start..start + 22, 2);
            }
            let snapshot = host.fixture.save_session(&mut session, true).await;
            assert_eq!(host.fixture.engine.stats().compacted_bytes > 0, is_compacted);
            host.fixture.check_restore(&snapshot, &session.vm).await.unwrap();
        });
    }
}

#[test]
fn read_back_caches_its_downloads_and_pins_none() {
    run_cache_test(async |host| {
        let (engine, mut session) = (&host.fixture.engine, Session::with_packs("a", 4));
        let other_host = host.fixture.restart_engine(create_config());
        let snapshot = other_host.save_session(&mut session, false).await;
        host.read_back_session(&session).await;
        host.fixture.runtime.sleep(SECOND).await;
        assert_eq!(engine.get_pinned_bytes(), 0);
        host.fixture.store.set_faults(|_, _| Some(crate::store::Fault::Fail));
        host.fixture.check_restore(&snapshot, &session.vm).await.unwrap();
    });
}

#[test]
fn scrub_does_not_read_a_pin_that_an_eviction_has_renewed_since_the_listing() {
    run_cache_test(async |host| {
        let (engine, session) = (&host.fixture.engine, host.save_and_pin_session("a").await);
        let pins = engine.list_due_pins(PinSelection::All, 100);
        host.read_back_session(&session).await;
        let (request_count, pinned_bytes) = (engine.stats().requests, engine.get_pinned_bytes());
        for pin in &pins {
            engine.scrub_pin(pin, PinSelection::All, |_| async { Ok(None) }).await.unwrap();
        }
        assert_eq!((pins.len(), engine.stats().requests), (4, request_count));
        assert_eq!(engine.get_pinned_bytes(), pinned_bytes);
    });
}

#[test]
fn urgent_scrub_frees_up_to_half_of_a_small_cache() {
    run_test_with_capacity(measure_session_bytes() * 4 + 100, async |host| {
        let engine = &host.fixture.engine;
        for name in ["a", "b", "c"] {
            host.save_and_pin_session(name).await;
        }
        assert!(!engine.is_scrub_behind());
        host.save_session("d").await;
        assert!(engine.is_scrub_behind());
        let count_pins = |selection| engine.list_due_pins(selection, 100).len();
        let counts = [PinSelection::Space, PinSelection::UrgentSpace].map(count_pins);
        assert!(counts[0] <= 3 && (7..=9).contains(&counts[1]), "{counts:?}");
    });
}
