//! The guarantees of the I/O scheduler, on a store whose bandwidth all hosts share.

use std::pin::pin;

use std::cell::Cell;
use std::rc::Rc;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all, select};
use sandplane_lifecycle::{ReadBackPlan, SnapshotRef, StoreId};
use sandplane_runtime::{Runtime, Task};
use sandplane_runtime_sim::{CpuConfig, MachineConfig, SimStore, StoreConfig};
use sandplane_testpoint::{Observer, run_with_planted_bug, set_observer};
use sandplane_throttle::{ByteSize, Latency, StoreProfile};

use super::*;
use crate::model::DEVICE_PAGES;

const FIRST_BYTE_LATENCY: Duration = Duration::from_millis(25);
/// A pack takes about 40 ms on one connection.
const CONNECTION_BANDWIDTH: u64 = 27 * PACK_BYTES as u64;
const SECOND: Duration = Duration::from_secs(1);
/// A page that the background load installs last.
const LAST_PAGE: PageFault = PageFault { device: Device::Disk, page: DEVICE_PAGES - 1 };

/// A store that holds a session of 64 packs, two of which are its working set.
struct Fleet<'a> {
    simulation: &'a Simulation,
    runtime: Runtime,
    store: SimStore,
    snapshot: SnapshotRef,
}

/// A host without a cache, so that each restore is cold.
#[derive(Clone)]
struct TestHost {
    runtime: Runtime,
    engine: SnapshotEngine,
    snapshot: SnapshotRef,
}

/// Accepts one install at a time, at `page_time` for each page.
struct SlowPager {
    runtime: Runtime,
    page_time: Duration,
    model: ModelPager,
    /// Held during an install. A test holds it to stop the VM.
    thread: tokio::sync::Mutex<()>,
}

#[async_trait]
impl Pager for SlowPager {
    async fn mark_missing(&self, missing: MissingPages) -> Result<(), VmError> {
        self.model.mark_missing(missing).await
    }

    async fn install_pages(
        &self,
        device: Device,
        pages: &RoaringBitmap,
        data: Bytes,
    ) -> Result<(), VmError> {
        let _thread = self.thread.lock().await;
        self.runtime.sleep(self.page_time * pages.len() as u32).await;
        self.model.install_pages(device, pages, data).await
    }

    async fn get_missing_pages(&self) -> Result<MissingPages, VmError> {
        self.model.get_missing_pages().await
    }

    async fn wait_for_fault(&self, previous: Option<PageFault>) -> Result<PageFault, VmError> {
        self.model.wait_for_fault(previous).await
    }
}

fn run_fleet_test<T>(test: impl AsyncFnOnce(Fleet<'_>) -> T) -> T {
    let simulation = Simulation::new(0).with_time_limit(10_000 * SECOND);
    let runtime = simulation.start_process("uploader").runtime();
    let fixture =
        Fixture::new(runtime.clone(), TestStore::new(runtime.clone()).into(), create_config());
    simulation.block_on(async {
        fixture.engine.write_cluster_marker(StoreId::FIRST).await.unwrap();
        let mut session = Session::new("alice");
        Device::ALL.into_iter().for_each(|device| session.vm.write(device, 0..DEVICE_PAGES, 1));
        let mut options = UploadOptions::default();
        options.working_set.expected_pages = [(0..64).collect(), RoaringBitmap::new()];
        let upload = fixture.engine.upload_with_options(session.create_request(false), options);
        let snapshot = upload.await.unwrap();
        let store = SimStore::new(&simulation, StoreConfig::default()).unwrap();
        for (key, data) in &*fixture.store.objects.lock() {
            store.insert_object(key, data.clone());
        }
        let fleet = Fleet { simulation: &simulation, runtime, store, snapshot };
        fleet.configure_store(|_| {});
        test(fleet).await
    })
}

impl Fleet<'_> {
    fn configure_store(&self, change: impl FnOnce(&mut StoreProfile)) {
        let mut profile = StoreProfile {
            connection_bandwidth: Some(ByteSize(CONNECTION_BANDWIDTH)),
            get_latency: Latency::Constant(FIRST_BYTE_LATENCY),
            ..StoreProfile::default()
        };
        change(&mut profile);
        self.store.model().set_profile(profile).unwrap();
    }

    fn limit_store(&self, connection_count: f64) {
        let bandwidth = ByteSize((connection_count * CONNECTION_BANDWIDTH as f64) as u64);
        self.configure_store(|profile| profile.download_bandwidth = Some(bandwidth));
    }

    fn add_host(&self, cpu: CpuConfig) -> TestHost {
        self.add_host_with_buffer(cpu, 64 * PACK_BYTES)
    }

    fn add_host_with_buffer(&self, cpu: CpuConfig, prefetch_buffer_bytes: u32) -> TestHost {
        let machine = self.simulation.add_machine("host", MachineConfig { cpu, ..<_>::default() });
        let runtime = machine.start_process().runtime();
        let config = EngineConfig {
            range_bytes: PACK_BYTES / 4,
            urgent_batch_bytes: PACK_BYTES / 4,
            install_chunk_bytes: PACK_BYTES / 4,
            read_around_bytes: 4 * PAGE_BYTES as u32,
            prefetch_buffer_bytes,
            restore_buffer_bytes: 64 * PACK_BYTES,
            hedge_percent: 0,
            // With these small pages an index would add a quarter to each read.
            prefetches_indexes: false,
            ..create_config()
        };
        let (store, cluster) = (self.store.connect(&machine), "blue".parse().unwrap());
        let engine = SnapshotEngine::new(runtime.clone(), store, cluster, config);
        engine.set_store_id(StoreId::FIRST);
        TestHost { runtime, engine, snapshot: self.snapshot.clone() }
    }

    fn add_hosts(&self, host_count: usize) -> Vec<TestHost> {
        (0..host_count).map(|_| self.add_host(CpuConfig::default())).collect()
    }

    /// Returns the mean duration of `operation`, over 20 runs that are spread over some seconds.
    async fn measure_mean<T>(&self, operation: impl AsyncFn() -> T) -> Duration {
        let mut total = Duration::ZERO;
        for _ in 0..20 {
            self.runtime.sleep(SECOND / 7).await;
            total += self.measure_time(operation()).await;
        }
        total / 20
    }

    async fn measure_time(&self, operation: impl Future) -> Duration {
        let started_at = self.runtime.now();
        operation.await;
        self.runtime.now() - started_at
    }
}

impl TestHost {
    async fn restore_vm(&self, page_time: Duration) -> (Arc<SlowPager>, Arc<PageLoader>) {
        let (runtime, model, thread) = (self.runtime.clone(), <_>::default(), <_>::default());
        let pager = Arc::new(SlowPager { runtime, page_time, model, thread });
        let open = self.engine.open_snapshot(&self.snapshot, None).await.unwrap();
        let (loader, _) = open.install_working_set(pager.clone(), GEOMETRY).await.unwrap();
        (pager, loader)
    }

    async fn load_new_vm(&self) {
        load_session(self.restore_vm(Duration::ZERO).await.1).await;
    }

    /// Restores `vm_count` VMs, and starts their background loads.
    async fn start_loads(&self, vm_count: usize) -> Vec<Task<()>> {
        let vms = join_all((0..vm_count).map(|_| self.restore_vm(Duration::ZERO))).await;
        vms.into_iter().map(|(_, loader)| self.runtime.spawn(load_session(loader))).collect()
    }
}

fn load_session(loader: Arc<PageLoader>) -> BoxFuture<'static, ()> {
    async move {
        loader.load_pages(LoadScope::Session).await.unwrap();
        assert!(!loader.has_missing_pages());
    }
    .boxed()
}

#[test]
fn window_grows_on_a_store_with_spare_bandwidth() {
    run_fleet_test(async |fleet| {
        let host = fleet.add_host(CpuConfig::default());
        join_all(host.start_loads(4).await).await;
        assert!(host.engine.get_bulk_window() >= 16.0);
    });
}

#[test]
fn background_loads_of_many_hosts_fill_the_store_and_barely_delay_a_resume() {
    run_fleet_test(async |fleet| {
        const CONNECTION_COUNT: f64 = 24.0;
        fleet.limit_store(CONNECTION_COUNT);
        let (hosts, idle_host) = (fleet.add_hosts(12), fleet.add_host(CpuConfig::default()));
        let time_alone =
            fleet.measure_mean(async || idle_host.restore_vm(Duration::ZERO).await).await;
        let mut loads = Vec::new();
        for host in &hosts {
            host.load_new_vm().await;
        }
        for host in &hosts {
            loads.extend(host.start_loads(8).await);
        }
        let link = fleet.store.model().download_link();
        let (started_at, previous_bytes) = (fleet.runtime.now(), link.measure_total_bytes());
        for host in [&idle_host, &hosts[11]] {
            let time = fleet.measure_mean(async || host.restore_vm(Duration::ZERO).await).await;
            assert!(time < time_alone.mul_f64(1.3), "{time:?} against {time_alone:?}");
        }
        let capacity = CONNECTION_COUNT * CONNECTION_BANDWIDTH as f64;
        let utilization = (link.measure_total_bytes() - previous_bytes) as f64
            / (capacity * (fleet.runtime.now() - started_at).as_secs_f64());
        assert!(utilization > 0.8, "{utilization}");
    });
}

#[test]
fn hosts_that_never_saw_the_store_uncongested_also_yield() {
    for (host_count, connection_count) in [(3, 4.0), (12, 12.0), (24, 36.0)] {
        run_fleet_test(async |fleet| {
            fleet.limit_store(connection_count);
            let (hosts, idle_host) = (fleet.add_hosts(host_count), fleet.add_host(<_>::default()));
            let restore_vm = async || idle_host.restore_vm(Duration::ZERO).await;
            let time_alone = fleet.measure_mean(restore_vm).await;
            let _loads = join_all(hosts.iter().map(|host| host.start_loads(6))).await;
            fleet.runtime.sleep(3 * SECOND).await;
            let time = fleet.measure_mean(restore_vm).await;
            assert!(
                time < time_alone.mul_f64(1.3),
                "{host_count}: {time:?} against {time_alone:?}"
            );
        });
    }
}

/// Returns the duration of a load after bodies have become three times slower.
fn measure_load_on_congested_store() -> Duration {
    run_fleet_test(async |fleet| {
        let host = fleet.add_host(CpuConfig::default());
        host.load_new_vm().await;
        let bandwidth = Some(ByteSize(CONNECTION_BANDWIDTH / 3));
        fleet.configure_store(|profile| profile.connection_bandwidth = bandwidth);
        let loads = host.start_loads(6).await;
        while host.engine.get_bulk_window() > 0.25 {
            fleet.runtime.sleep(FIRST_BYTE_LATENCY).await;
        }
        drop(loads);
        fleet.measure_time(host.load_new_vm()).await
    })
}

#[test]
fn load_ends_at_the_floor_of_the_window() {
    // 62 reads of 150 ms, on one connection for a quarter of the time.
    let max_duration = 62 * 4 * Duration::from_millis(150);
    assert!(measure_load_on_congested_store() < max_duration);
    assert!(
        run_with_planted_bug("io_window_has_no_floor", measure_load_on_congested_store)
            > max_duration
    );
}

#[test]
fn window_recovers_on_a_store_that_stays_slower() {
    for (divisor, max_delay) in [(3, 6 * SECOND), (1000, SECOND)] {
        run_fleet_test(async |fleet| {
            let time_on_new_host = fleet.measure_time(fleet.add_hosts(1)[0].load_new_vm()).await;
            let (host, bandwidth) = (&fleet.add_hosts(1)[0], CONNECTION_BANDWIDTH * divisor);
            fleet.configure_store(|it| it.connection_bandwidth = Some(ByteSize(bandwidth)));
            host.load_new_vm().await;
            fleet.configure_store(|_| {});
            fleet.runtime.sleep(2 * SECOND).await;
            let time = fleet.measure_time(host.load_new_vm()).await;
            assert!(time < time_on_new_host + max_delay, "{divisor}: {time:?}");
        });
    }
}

/// Returns the duration of 32 loads while each connection has the next of `speed_factors` in each `interval`.
fn measure_loads_at_speeds(speed_factors: &[u64], interval: Duration) -> Duration {
    run_fleet_test(async |fleet| {
        let vary_speed = async {
            for factor in speed_factors.iter().cycle() {
                let bandwidth = Some(ByteSize(CONNECTION_BANDWIDTH / 4 * factor));
                fleet.configure_store(|profile| profile.connection_bandwidth = bandwidth);
                fleet.runtime.sleep(interval).await;
            }
        };
        let host = fleet.add_host(CpuConfig::default());
        let load = async { drop(join_all(host.start_loads(32).await).await) };
        fleet.measure_time(select(pin!(vary_speed), pin!(load))).await
    })
}

#[test]
fn connections_whose_speed_alternates_do_not_collapse_the_window() {
    // 32 loads of 62 reads of at most 175 ms, on two connections.
    let max_duration = 32 * 62 * Duration::from_millis(175) / 2;
    for interval in [SECOND / 10, SECOND / 5, SECOND / 3, SECOND] {
        let time = measure_loads_at_speeds(&[2, 1], interval);
        assert!(time < max_duration, "{interval:?}: {time:?}");
    }
}

#[test]
fn background_loads_yield_to_faults_on_a_link_of_two_connections_and_still_end() {
    run_fleet_test(async |fleet| {
        let hosts = fleet.add_hosts(16);
        let measure_faults = async |host: &TestHost| {
            let (_, loader) = host.restore_vm(Duration::ZERO).await;
            let started_at = fleet.runtime.now();
            for page in (0..DEVICE_PAGES).step_by(16) {
                loader.serve_fault(PageFault { device: Device::Disk, page }).await.unwrap();
            }
            fleet.runtime.now() - started_at
        };
        let measure_all_faults =
            async || join_all(hosts.iter().map(measure_faults)).await.into_iter().sum::<Duration>();
        measure_all_faults().await;
        fleet.limit_store(2.0);
        let time_alone = measure_all_faults().await;
        let loads = join_all(hosts.iter().map(|host| host.start_loads(2))).await;
        measure_all_faults().await;
        let time = measure_all_faults().await;
        assert!(time < time_alone.mul_f64(1.5), "{time:?} against {time_alone:?}");
        // The link needs 37 s for these loads.
        let load_time = fleet.measure_time(join_all(loads.into_iter().flatten())).await;
        assert!(load_time < 75 * SECOND, "{load_time:?}");
    });
}

/// Returns whether a read-back ends in time on one of 16 hosts whose faults fill the link.
fn is_read_back_finished_beside_slow_faults() -> bool {
    run_fleet_test(async |fleet| {
        let hosts = fleet.add_hosts(16);
        let raise_faults = async |host: &TestHost| {
            let (_, loader) = host.restore_vm(Duration::ZERO).await;
            for page in (0..DEVICE_PAGES).step_by(16) {
                loader.serve_fault(PageFault { device: Device::Disk, page }).await.unwrap();
            }
        };
        join_all(hosts.iter().map(raise_faults)).await;
        fleet.limit_store(1.0);
        join_all(hosts.iter().map(raise_faults)).await;
        let plan = ReadBackPlan {
            snapshot: fleet.snapshot.clone(),
            is_final: true,
            interrupted_upload: None,
            includes_own_packs: true,
        };
        let read_back = pin!(async {
            let (missing_pages, progress) = Default::default();
            hosts[0].engine.read_back(&plan, &missing_pages, &progress).await.unwrap();
        });
        let faults = pin!(async {
            loop {
                join_all(hosts.iter().map(raise_faults)).await;
            }
        });
        // It takes 36 s with its share of the link, and 560 s at the floor of the window.
        fleet.runtime.timeout(72 * SECOND, select(read_back, faults)).await.is_ok()
    })
}

#[test]
fn read_back_keeps_one_connection_while_slow_faults_limit_the_window() {
    assert!(is_read_back_finished_beside_slow_faults());
    assert!(!run_with_planted_bug(
        "io_faults_limit_read_backs",
        is_read_back_finished_beside_slow_faults
    ));
}

#[test]
fn faults_that_the_hosts_own_loads_slow_down_do_not_stop_those() {
    run_fleet_test(async |fleet| {
        let host = fleet.add_host(CpuConfig::default());
        let raise_faults = async |count| {
            let (_, loader) = host.restore_vm(Duration::ZERO).await;
            let faults =
                (0..count).map(|index| PageFault { device: Device::Disk, page: 8 * index });
            join_all(faults.map(|fault| loader.serve_fault(fault))).await;
        };
        raise_faults(8).await;
        host.load_new_vm().await;
        fleet.limit_store(4.0);
        let loads = host.start_loads(4).await;
        raise_faults(32).await;
        // Without a limit these loads take 3 s, and from its floor 32 s.
        let time = fleet.measure_time(join_all(loads)).await;
        assert!(time < 12 * SECOND, "{time:?}");
    });
}

#[test]
fn bulk_reads_back_off_under_a_request_limit_and_recover_without_it() {
    run_fleet_test(async |fleet| {
        let hosts = fleet.add_hosts(4);
        let unlimited_time = fleet.measure_time(hosts[0].load_new_vm()).await;
        let loads = join_all(hosts.iter().map(|host| host.start_loads(4))).await;
        fleet.configure_store(|profile| profile.prefix_get_rate = Some(40));
        let count_requests = || {
            let stats = hosts.iter().map(|host| host.engine.stats());
            stats.fold((0, 0), |sums, it| (sums.0 + it.requests, sums.1 + it.retries))
        };
        fleet.runtime.sleep(3 * SECOND).await;
        let before = count_requests();
        fleet.runtime.sleep(20 * SECOND).await;
        let after = count_requests();
        let (request_count, refused_count) = (after.0 - before.0, after.1 - before.1);
        assert!(
            request_count > 20 * 40 / 4 && refused_count * 50 < request_count,
            "{before:?} {after:?}"
        );
        fleet.configure_store(|_| {});
        join_all(loads.into_iter().flatten()).await;
        fleet.runtime.sleep(60 * SECOND).await;
        assert!(fleet.measure_time(hosts[0].load_new_vm()).await < 2 * unlimited_time);
    });
}

#[test]
fn repeated_faults_leave_requests_to_a_resume_under_a_request_limit() {
    run_fleet_test(async |fleet| {
        let (host, idle_host) = (fleet.add_host(<_>::default()), fleet.add_host(<_>::default()));
        let restore_vm = async || idle_host.restore_vm(Duration::ZERO).await;
        let time_alone = fleet.measure_mean(restore_vm).await;
        let vms = join_all((0..20).map(|_| host.restore_vm(Duration::ZERO))).await;
        fleet.configure_store(|profile| profile.prefix_get_rate = Some(100));
        let raise_faults = |(_, loader): (_, Arc<PageLoader>)| {
            fleet.runtime.spawn(async move {
                for page in (0..DEVICE_PAGES).step_by(8) {
                    loader.serve_fault(PageFault { device: Device::Disk, page }).await.unwrap();
                }
            })
        };
        let _guests: Vec<_> = vms.into_iter().map(raise_faults).collect();
        fleet.runtime.sleep(3 * SECOND).await;
        let time = fleet.measure_mean(restore_vm).await;
        assert!(time < time_alone.mul_f64(1.3), "{time:?} against {time_alone:?}");
    });
}

#[test]
fn only_two_faulting_vms_are_promoted_at_a_time() {
    run_fleet_test(async |fleet| {
        fleet.limit_store(2.0);
        let host = fleet.add_host(CpuConfig::default());
        host.load_new_vm().await;
        let mut loaders = Vec::new();
        for fault_count in [2, 3, 3, 3] {
            let (_, loader) = host.restore_vm(Duration::ZERO).await;
            for page in (0..fault_count).map(|index| index * 100) {
                loader.serve_fault(PageFault { device: Device::Disk, page }).await.unwrap();
            }
            loaders.push(loader);
        }
        let loads = loaders.into_iter().map(|loader| fleet.measure_time(load_session(loader)));
        let times = join_all(loads).await;
        let promoted_time = times[1].max(times[2]).mul_f64(1.2);
        assert!(promoted_time < times[3] && times[3] < times[0], "{times:?}");
    });
}

#[derive(Default)]
struct PromotionCounter(Cell<u32>);

impl Observer for PromotionCounter {
    fn should_take_branch(&self, _: &'static str) -> bool {
        false
    }

    fn record_coverage(&self, name: &'static str) {
        self.0.set(self.0.get() + u32::from(name == "vm_promoted"));
    }

    fn is_bug_enabled(&self, _: &'static str) -> bool {
        false
    }
}

#[test]
fn load_is_promoted_after_the_faults_of_a_first_answer_and_during_those_of_a_scan() {
    for (fault_count, expected_count) in [(10, 0), (40, 1)] {
        run_fleet_test(async |fleet| {
            let counter = Rc::new(PromotionCounter::default());
            set_observer(Some(counter.clone()));
            fleet.limit_store(1.0);
            let (_, loader) = fleet.add_host(CpuConfig::default()).restore_vm(Duration::ZERO).await;
            let _load = fleet.runtime.spawn(load_session(loader.clone()));
            for page in (0..fault_count).map(|index| LAST_PAGE.page - index * 10) {
                loader.serve_fault(PageFault { page, ..LAST_PAGE }).await.unwrap();
            }
            assert_eq!(counter.0.get(), expected_count);
            fleet.runtime.sleep(SECOND / 8).await;
            assert_eq!(counter.0.get(), 1);
        });
    }
}

/// Returns whether a VM's load ends while two VMs of its host are stopped during theirs.
fn is_loaded_beside_stopped_vms() -> bool {
    run_fleet_test(async |fleet| {
        let host = fleet.add_host(CpuConfig::default());
        let vms = join_all([(); 2].map(|()| host.restore_vm(Duration::ZERO))).await;
        let stops = join_all(vms.iter().map(|(pager, _)| pager.thread.lock())).await;
        let start_load = |(_, loader): &(_, Arc<_>)| {
            PageLoader::promote(loader);
            fleet.runtime.spawn(load_session(loader.clone()))
        };
        let stopped_loads: Vec<_> = vms.iter().map(start_load).collect();
        fleet.runtime.sleep(5 * SECOND).await;
        let is_loaded = fleet.runtime.timeout(5 * SECOND, host.load_new_vm()).await.is_ok();
        let request_count = host.engine.stats().requests;
        fleet.runtime.sleep(60 * SECOND).await;
        assert_eq!(host.engine.stats().requests, request_count);
        drop(stops);
        join_all(stopped_loads).await;
        is_loaded
    })
}

#[test]
fn stopped_vms_hold_no_shared_budget_and_load_once_they_continue() {
    assert!(is_loaded_beside_stopped_vms());
    assert!(!run_with_planted_bug("io_stopped_vm_keeps_budget", is_loaded_beside_stopped_vms));
}

#[test]
fn vms_that_stop_during_their_restores_delay_no_later_restore() {
    run_fleet_test(async |fleet| {
        let host = fleet.add_host(CpuConfig::default());
        let time_alone = fleet.measure_time(host.restore_vm(Duration::ZERO)).await;
        let start_stopped_vm = |_| {
            let host = host.clone();
            fleet.runtime.spawn(async move { drop(host.restore_vm(1000 * SECOND).await) })
        };
        // Their working sets exceed `restore_buffer_bytes`.
        let _restores: Vec<_> = (0..40).map(start_stopped_vm).collect();
        fleet.runtime.sleep(10 * SECOND).await;
        assert!(
            fleet.measure_time(host.restore_vm(Duration::ZERO)).await <= time_alone.mul_f64(1.1)
        );
    });
}

#[test]
fn load_of_a_vm_whose_installs_outlast_the_timeout_ends() {
    run_fleet_test(async |fleet| {
        let host = fleet.add_host(CpuConfig::default());
        load_session(host.restore_vm(SECOND / 4).await.1).await;
        assert!(host.engine.stats().requests < 4 * 64, "{:?}", host.engine.stats());
    });
}

/// Returns the duration of a fault, less that of its read, during its VM's background load.
fn measure_fault_wait(cpu: CpuConfig, page_time: Duration) -> Duration {
    run_fleet_test(async |fleet| {
        let (_, loader) = fleet.add_host(cpu).restore_vm(page_time).await;
        let first_fault = PageFault { page: LAST_PAGE.page - 100, ..LAST_PAGE };
        let time_alone = fleet.measure_time(loader.serve_fault(first_fault)).await;
        let _load = fleet.runtime.spawn(load_session(loader.clone()));
        fleet.runtime.sleep(SECOND).await;
        fleet.measure_time(loader.serve_fault(LAST_PAGE)).await.saturating_sub(time_alone)
    })
}

#[test]
fn fault_waits_for_no_bulk_decode() {
    let cpu = CpuConfig { core_count: 2, decompress_rate: PACK_BYTES.into(), ..<_>::default() };
    assert!(measure_fault_wait(cpu, Duration::ZERO) < Duration::from_millis(10));
}

#[test]
fn fault_waits_for_at_most_one_chunk_of_bulk_installs() {
    let page_time = Duration::from_millis(10);
    assert!(measure_fault_wait(CpuConfig::default(), page_time) <= 8 * page_time);
}

#[test]
fn fault_on_a_downloaded_page_does_not_wait_for_the_store() {
    run_fleet_test(async |fleet| {
        // The buffer holds the stored form of all 64 packs, whichever is downloaded last.
        let host = fleet.add_host_with_buffer(CpuConfig::default(), 80 * PACK_BYTES);
        let (pager, loader) = host.restore_vm(Duration::from_millis(2)).await;
        let load = fleet.runtime.spawn(load_session(loader.clone()));
        fleet.runtime.sleep(2 * SECOND).await;
        let is_missing = async || {
            let missing = pager.get_missing_pages().await.unwrap();
            missing.pages[LAST_PAGE.device as usize].contains(LAST_PAGE.page)
        };
        assert!(is_missing().await);
        fleet.configure_store(|profile| profile.get_latency = Latency::Constant(10 * SECOND));
        let fault = async { loader.serve_fault(LAST_PAGE).await.unwrap() };
        let fault_time = fleet.measure_time(fault).await;
        assert!(fault_time < SECOND, "{fault_time:?}");
        assert!(!is_missing().await);
        load.await;
    });
}
