//! A template's working set, and which templates the cache holds.

use futures::FutureExt;
use sandplane_lifecycle::{SnapshotOrigin, SnapshotRef};

use super::*;
use crate::fixture::create_template_request;
use crate::model::ModelVm;

const TEMPLATE_BYTES: u64 = 256 * PAGE_BYTES as u64;

impl LazyFixture {
    /// Uploads a template of 256 memory pages that is named after `index`.
    async fn upload_template(&self, index: u64, working_set: RoaringBitmap) -> SnapshotRef {
        let mut vm = ModelVm::default();
        vm.write(Device::Memory, 0..256, index + 10);
        let mut request = create_template_request(vm.capture(false));
        let name = format!("template-{index}").parse().unwrap();
        request.origin = SnapshotOrigin::Template { name, upload_id: index, platform: None };
        let mut options = UploadOptions::default();
        options.working_set.expected_pages[0] = working_set;
        self.fixture.engine.upload_with_options(request, options).await.unwrap()
    }
}

/// Restores a VM from `snapshot` and ends its background load. Returns the downloaded bytes.
async fn start_vm(engine: &SnapshotEngine, snapshot: &SnapshotRef) -> u64 {
    let previous_bytes = engine.stats().downloaded_bytes;
    let open = engine.open_snapshot(snapshot, None).await.unwrap();
    let install = open.install_working_set(Arc::new(ModelPager::default()), GEOMETRY);
    install.await.unwrap().0.load_pages(LoadScope::Session).await.unwrap();
    engine.stats().downloaded_bytes - previous_bytes
}

#[test]
fn first_resume_on_a_cold_host_has_the_working_set_of_its_template() {
    run_lazy_test(async |mut host| {
        let working_set: RoaringBitmap = (0..256).step_by(16).collect();
        host.session = Session::new("bob");
        host.session.template = Some(host.upload_template(0, working_set.clone()).await);
        host.session.vm.write(Device::Memory, 0..256, 10);
        host.session.vm.dirty_pages.clear();
        host.session.vm.write(Device::Memory, 30..34, 2);
        host.fixture.save_session(&mut host.session, true).await;

        let engine = host.start_engine(0, 0).await;
        let (pager, _) = host.restore_lazily(&engine).await;
        let [missing, _] = pager.check_contents(&host.session);
        assert_eq!(missing, (0..256).filter(|it| !working_set.contains(*it)).collect::<Vec<_>>());
        // Two manifests, the session's page 32, and two ranges of the template's first pack,
        // and the indexes of both packs.
        assert_eq!(engine.stats().requests, 7);
    });
}

#[test]
fn template_that_the_cache_cannot_hold_is_read_only_on_demand() {
    for (cache_bytes, is_disk_full) in [(0, false), (TEMPLATE_BYTES, false), (1 << 20, true)] {
        run_lazy_test(async |host| {
            let engine = host.start_engine(cache_bytes, 0).await;
            let (pager, loader) = host.restore_lazily(&engine).await;
            host.disk.set_full(is_disk_full);
            loader.load_pages(LoadScope::Session).await.unwrap();
            assert_eq!(pager.check_contents(&host.session).map(|it| it.len()), [0, 252]);
            assert_eq!(engine.list_cached_templates(), []);
            loader.serve_fault(PageFault { device: Device::Disk, page: 8 }).await.unwrap();
            assert!(!pager.check_contents(&host.session)[1].contains(&8));
        });
    }
}

#[test]
fn templates_that_exceed_the_cache_are_copied_once_and_replaced_only_by_popular_ones() {
    run_lazy_test(async |host| {
        let mut templates = Vec::new();
        for index in 0..10 {
            templates.push(host.upload_template(index, RoaringBitmap::from([0])).await);
        }
        // Half of it holds two templates with their indexes and checksums.
        let engine = host.start_engine(TEMPLATE_BYTES * 7, 0).await;
        let list_names =
            || engine.list_cached_templates().iter().map(|it| it.to_string()).collect::<Vec<_>>();
        let mut copy_count = 0;
        for template in templates.iter().cycle().take(100) {
            copy_count += start_vm(&engine, template).await / TEMPLATE_BYTES;
        }
        assert_eq!((copy_count, list_names()), (2, vec!["template-0".into(), "template-1".into()]));

        for _ in 0..20 {
            copy_count += start_vm(&engine, &templates[9]).await / TEMPLATE_BYTES;
        }
        assert_eq!((copy_count, list_names()), (3, vec!["template-1".into(), "template-9".into()]));
        // Session data of several times the cache's size does not evict an admitted template.
        for index in 0..20 {
            let mut session = Session::with_packs(&format!("session-{index}"), 8);
            start_vm(&engine, &host.fixture.save_session(&mut session, false).await).await;
        }
        assert!(start_vm(&engine, &templates[1]).await < TEMPLATE_BYTES / 8);
    });
}

#[test]
fn load_ends_only_once_the_template_is_cached_although_another_load_was_cancelled() {
    run_lazy_test(async |host| {
        let (engine, store) = (host.start_engine(LARGE_CACHE_BYTES, 0).await, &host.fixture.store);
        let (_, cancelled_loader) = host.restore_lazily(&engine).await;
        let (pager, loader) = host.restore_lazily(&engine).await;
        let (runtime, delay) = (&host.fixture.runtime, Duration::from_secs(5));
        store
            .set_faults(move |_, key| key.contains("templates").then_some(Fault::Delay(3 * delay)));
        let cancelled_load =
            runtime.timeout(2 * delay, cancelled_loader.load_pages(LoadScope::Session));
        let load = runtime.sleep(delay).then(|()| loader.load_pages(LoadScope::Session));
        let (cancelled_result, result) = futures::join!(cancelled_load, load);
        assert!(cancelled_result.is_err() && result.is_ok());
        assert!(loader.has_missing_pages());

        store.set_faults(|_, _| Some(Fault::Fail));
        loader.load_pages(LoadScope::All).await.unwrap();
        assert!(pager.check_contents(&host.session).iter().all(Vec::is_empty));
    });
}
