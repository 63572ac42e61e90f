//! Restores from a cache whose disk is slow.

use sandplane_runtime_sim::DiskThrottle;

use super::*;

/// Each read takes a second.
const THROTTLE: DiskThrottle = DiskThrottle { bandwidth: u64::MAX, operation_rate: 1 };

/// Returns an engine that has cached all pages, and whose disk has then become slow.
async fn start_engine_with_slow_disk(host: &LazyFixture) -> SnapshotEngine {
    let engine = host.start_engine(LARGE_CACHE_BYTES, 0).await;
    host.restore_fully(&engine).await;
    assert_eq!(host.restore_fully(&engine).await, 0);
    host.disk.set_throttle(Some(THROTTLE));
    engine
}

#[test]
fn store_serves_the_urgent_reads_of_a_slow_disk_until_it_recovers() {
    run_lazy_test(async |host| {
        let (engine, runtime) = (start_engine_with_slow_disk(&host).await, &host.fixture.runtime);
        // Only the first read waits for the whole hedge delay.
        for max_millis in [200, 100] {
            let started_at = runtime.now();
            let (pager, loader) = host.restore_lazily(&engine).await;
            let fault = PageFault { device: Device::Memory, page: 200 };
            assert!(loader.serve_cached_fault(fault).await.unwrap());
            let elapsed = runtime.now() - started_at;
            assert!(elapsed < Duration::from_millis(max_millis), "{elapsed:?}");
            assert!(!pager.check_contents(&host.session)[0].contains(&200));
        }
        host.disk.set_throttle(None);
        // The abandoned reads are too few to keep the disk busy.
        runtime.sleep(Duration::from_secs(5)).await;
        assert_eq!(host.restore_fully(&engine).await, 0);
    });
}

#[test]
fn slow_disk_still_serves_what_the_store_cannot() {
    for fault in [Fault::Fail, Fault::HideObject, Fault::Truncate, Fault::FlipBit(100)] {
        run_lazy_test(async |host| {
            let engine = start_engine_with_slow_disk(&host).await;
            host.fixture.store.set_faults(move |_, _| Some(fault));
            let (pager, loader) = host.restore_lazily(&engine).await;
            let page_fault = PageFault { device: Device::Memory, page: 200 };
            assert!(loader.serve_cached_fault(page_fault).await.unwrap());
            assert!(!pager.check_contents(&host.session)[0].contains(&200));
            assert_eq!(engine.stats().invalid_reads, 0, "{fault:?}");
        });
    }
}
