//! Postponing the install of cached packs.

use sandplane_runtime::Disk;

use super::*;

/// A page of a full pack outside the working set.
const DEFERRED_FAULT: PageFault = PageFault { device: Device::Memory, page: 130 };

impl LazyFixture {
    /// Starts an engine whose cache holds the whole session.
    async fn start_warm_engine(&self) -> SnapshotEngine {
        let engine = self.start_engine(LARGE_CACHE_BYTES, 0).await;
        self.restore_fully(&engine).await;
        engine
    }

    async fn load_uncached_pages(
        &self,
        engine: &SnapshotEngine,
    ) -> (Arc<ModelPager>, Arc<PageLoader>) {
        let (pager, loader) = self.restore_lazily(engine).await;
        loader.load_pages(LoadScope::Uncached).await.unwrap();
        let [deferred_pages, _] = loader.get_deferred_pages();
        assert!(
            pager.check_contents(&self.session)[0].iter().all(|it| deferred_pages.contains(*it))
        );
        (pager, loader)
    }
}

#[test]
fn cached_packs_wait_for_the_delay_and_need_no_store() {
    run_lazy_test(async |host| {
        let (pager, loader) = host.load_uncached_pages(&host.start_warm_engine().await).await;
        assert!(loader.is_page_missing(DEFERRED_FAULT));
        host.fixture.store.set_faults(|_, _| Some(Fault::Fail));
        assert!(loader.serve_cached_fault(DEFERRED_FAULT).await.unwrap());

        let started_at = host.fixture.runtime.now();
        assert!(loader.wait_for_deferred_pages().await);
        assert!(host.fixture.runtime.now() - started_at >= create_config().cached_install_delay);
        loader.load_pages(LoadScope::Session).await.unwrap();
        assert!(pager.check_contents(&host.session)[0].is_empty());
        assert!(!loader.wait_for_deferred_pages().await);
    });
}

#[test]
fn predicted_memory_is_installed_and_predicted_disk_pages_are_deferred() {
    run_lazy_test(async |mut host| {
        let pages = RoaringBitmap::from_iter(300..364);
        let mut options = UploadOptions::default();
        Device::ALL.into_iter().for_each(|device| host.session.vm.write(device, 300..364, 3));
        options.working_set.written_pages = [pages.clone(), pages];
        options.working_set.first_answer[0].insert(5);
        let request = host.session.create_request(true);
        let snapshot = host.fixture.engine.upload_with_options(request, options).await;
        host.session.record_snapshot(snapshot.unwrap());
        let (_, loader) = host.load_uncached_pages(&host.start_warm_engine().await).await;
        let is_missing = |device| loader.is_page_missing(PageFault { device, page: 330 });
        assert_eq!(Device::ALL.map(is_missing), [false, true]);
    });
}

#[test]
fn packs_that_the_cache_lacks_or_has_damaged_are_not_deferred() {
    run_lazy_test(async |host| {
        let engine = host.start_engine(LARGE_CACHE_BYTES, 0).await;
        assert!(!host.load_uncached_pages(&engine).await.1.is_page_missing(DEFERRED_FAULT));

        let engine = host.start_warm_engine().await;
        for name in host.disk.list().await.unwrap() {
            let file = host.disk.open(&name).await.unwrap();
            let offset = file.get_length().await.unwrap() - 4;
            file.write_at(offset, Bytes::from_static(b"rot!")).await.unwrap();
        }
        assert!(!host.load_uncached_pages(&engine).await.1.wait_for_deferred_pages().await);
    });
}

#[test]
fn many_faults_or_a_cache_eviction_end_the_deferral() {
    for has_faults in [true, false] {
        run_lazy_test(async |host| {
            let engine = host.start_warm_engine().await;
            let (_, loader) = host.load_uncached_pages(&engine).await;
            if has_faults {
                for _ in 0..128 {
                    loader.serve_cached_fault(DEFERRED_FAULT).await.unwrap();
                }
            } else {
                engine.reclaim_disk_space().await;
            }
            let wait = host.fixture.runtime.timeout(LATENCY, loader.wait_for_deferred_pages());
            assert!(wait.await.unwrap());
        });
    }
}
