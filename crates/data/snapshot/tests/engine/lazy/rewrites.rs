//! Saving a VM whose stored data is damaged.

use sandplane_snapshot::Rewrite;

use super::*;

impl LazyFixture {
    /// Damages the last frame of every pack whose key contains `directory`, or repairs that damage.
    fn flip_last_frames(&self, directory: &str) {
        let store = &self.fixture.store;
        for key in store.find_keys(directory, ".pack") {
            let mut data = store.objects.lock()[&key].to_vec();
            *data.last_mut().unwrap() ^= 1;
            store.objects.lock().insert(key, data.into());
        }
    }

    /// Rewrites the pages that `pager` does not lack, and records the snapshot.
    async fn rewrite_session(&mut self, pager: &ModelPager, loader: &PageLoader) {
        let missing_pages = pager.missing.lock().pages.clone();
        let mut capture = self.session.vm.capture(false);
        let info = &mut Arc::get_mut(&mut capture).unwrap().info;
        info.pages.iter_mut().zip(&missing_pages).for_each(|(pages, missing)| *pages -= missing);
        info.is_incremental = missing_pages.iter().any(|pages| !pages.is_empty());
        let mut request = self.session.create_request(false);
        request.capture = capture;
        let rewrite = Some(Rewrite { page_source: Some(loader.get_source()), first_writer: None });
        let options = UploadOptions { rewrite, ..UploadOptions::default() };
        let snapshot = self.fixture.engine.upload_with_options(request, options).await.unwrap();
        self.session.record_snapshot(snapshot);
    }

    async fn check_saved_snapshot(&self) -> Result<(), RestoreError> {
        self.fixture.check_restore(self.session.saved.as_ref().unwrap(), &self.session.vm).await
    }

    fn remove_objects(&self, directory: &str) {
        self.fixture.store.objects.lock().retain(|key, _| !key.contains(directory));
    }
}

#[test]
fn full_rewrite_survives_damage_of_the_template_before_or_after_it() {
    for is_template_damaged in [false, true] {
        run_lazy_test(async |mut host| {
            let (pager, loader) = host.restore_lazily(&host.start_engine(0, 0).await).await;
            loader.load_pages(LoadScope::All).await.unwrap();
            host.flip_last_frames(if is_template_damaged { "/" } else { "alice" });
            host.rewrite_session(&pager, &loader).await;
            host.check_saved_snapshot().await.unwrap();
            host.remove_objects("templates");
            host.check_saved_snapshot().await.unwrap();
        });
    }
}

#[test]
fn partial_rewrite_inherits_only_unreadable_pages_and_needs_no_parent_manifest() {
    for (unloaded, loaded) in [("templates", "/1-1-1/"), ("/1-1-1/", "templates")] {
        run_lazy_test(async |mut host| {
            let (pager, loader) = host.restore_lazily(&host.start_engine(0, 0).await).await;
            host.flip_last_frames(unloaded);
            assert!(matches!(
                loader.load_pages(LoadScope::All).await,
                Err(RestoreError::Corrupt(_))
            ));
            host.flip_last_frames(loaded);
            host.remove_objects(&host.fixture.store.find_keys("/1-1-1/", ".manifest")[0]);
            host.session.vm.write(Device::Memory, 0..1, 0);
            host.session.vm.write(Device::Disk, 0..1, 0);
            host.rewrite_session(&pager, &loader).await;
            assert!(matches!(host.check_saved_snapshot().await, Err(RestoreError::Corrupt(_))));
            host.flip_last_frames(unloaded);
            host.check_saved_snapshot().await.unwrap();
        });
    }
}

#[test]
fn load_takes_each_frame_from_the_store_or_the_cache() {
    run_lazy_test(async |host| {
        let engine = host.start_engine(LARGE_CACHE_BYTES, 0).await;
        let (_, other_loader) = host.restore_lazily(&engine).await;
        other_loader.serve_fault(PageFault { device: Device::Disk, page: 63 }).await.unwrap();
        let (pager, loader) = host.restore_lazily(&engine).await;
        host.flip_last_frames("templates");
        assert!(matches!(loader.load_pages(LoadScope::All).await, Err(RestoreError::Corrupt(_))));
        let [_, disk] = pager.check_contents(&host.session);
        let is_unreadable = |page: &u32| page % 32 >= 28 && page / 32 != 1;
        assert_eq!(disk, (0..256).filter(is_unreadable).collect::<Vec<_>>());
    });
}

#[test]
fn host_whose_reads_are_all_corrupt_stores_an_intact_snapshot() {
    run_lazy_test(async |mut host| {
        let (pager, loader) = host.restore_lazily(&host.start_engine(0, 0).await).await;
        host.fixture
            .store
            .set_faults(|method, _| (method == Method::Get).then_some(Fault::FlipBit(9)));
        assert!(matches!(loader.load_pages(LoadScope::All).await, Err(RestoreError::Corrupt(_))));
        host.session.vm.write(Device::Memory, 300..310, 3);
        host.rewrite_session(&pager, &loader).await;
        host.fixture.store.clear_faults();
        host.check_saved_snapshot().await.unwrap();
    });
}

#[test]
fn load_for_a_rewrite_gives_up_on_packs_that_stay_unreadable_while_the_store_answers() {
    for fault in [Fault::LoseResponse, Fault::Fail] {
        run_lazy_test(async |mut host| {
            let (pager, loader) = host.restore_lazily(&host.start_engine(0, 0).await).await;
            let key = host.fixture.store.find_keys("templates", ".pack").remove(0);
            host.fixture.store.set_faults(move |_, it| (it == key).then_some(fault));
            let result = loader.load_pages(LoadScope::All).await;
            assert!(matches!(result, Err(RestoreError::Corrupt(_))), "{result:?}");
            let [memory, disk] = pager.check_contents(&host.session);
            assert!(memory.is_empty() && (1..=32).contains(&disk.len()), "{memory:?} {disk:?}");
            host.rewrite_session(&pager, &loader).await;
            host.fixture.store.clear_faults();
            host.check_saved_snapshot().await.unwrap();
        });
    }
}

#[test]
fn new_engine_continues_from_an_intact_copy_of_a_lost_manifest() {
    run_lazy_test(async |host| {
        let engine = host.start_engine(0, 0).await;
        let (pager, _) = host.restore_lazily(&engine).await;
        let open_snapshot = engine.open_snapshot(host.session.saved.as_ref().unwrap(), None).await;
        let copy = open_snapshot.unwrap().get_manifest_copy().unwrap();
        let continue_restore = |copy| engine.continue_restore(pager.clone(), GEOMETRY, Some(copy));
        continue_restore(copy.slice(1..)).await.unwrap();
        assert_eq!(engine.stats().invalid_reads, 0);

        host.remove_objects(&host.fixture.store.find_keys("/1-1-1/", ".manifest")[0]);
        let result = continue_restore(copy.slice(1..)).await;
        assert!(matches!(result, Err(RestoreError::Corrupt(_))));
        let loader = continue_restore(copy).await.unwrap().unwrap();
        loader.load_pages(LoadScope::All).await.unwrap();
        assert!(pager.check_contents(&host.session).iter().all(Vec::is_empty));
    });
}

/// A stall would make the host retry the load without end, so that its eviction never finishes.
#[test]
fn load_that_confirms_damage_for_longer_than_the_stall_timeout_is_not_stalled() {
    run_lazy_test(async |host| {
        let Fixture { runtime, store, .. } = &host.fixture;
        let stall_timeout = create_config().stall_timeout;
        // The ranges share one request, so none is confirmed within `stall_timeout`.
        let config = EngineConfig { max_requests: 1, ..create_config() };
        let engine = host.fixture.restart_engine(config).engine;
        let (_, loader) = host.restore_lazily(&engine).await;
        host.remove_objects(".pack");
        store.set_faults(move |_, _| Some(Fault::Delay(stall_timeout / 10)));
        let start_time = runtime.now();
        let result = loader.load_pages(LoadScope::All).await;
        assert!(matches!(result, Err(RestoreError::Corrupt(_))), "{result:?}");
        assert!(runtime.now() - start_time > stall_timeout);
    });
}

#[test]
fn new_engine_continues_from_its_copy_of_a_lost_template_manifest() {
    for is_saved in [false, true] {
        run_lazy_test(async |host| {
            let (engine, pager) = (host.start_engine(0, 0).await, Arc::new(ModelPager::default()));
            let base = if is_saved { &host.session.saved } else { &host.session.template };
            let open_snapshot = engine.open_snapshot(base.as_ref().unwrap(), None).await.unwrap();
            let copy = open_snapshot.get_manifest_copy();
            open_snapshot.install_working_set(pager.clone(), GEOMETRY).await.unwrap();
            host.remove_objects(".manifest");
            let engine = host.start_engine(0, 0).await;
            let loader = engine.continue_restore(pager.clone(), GEOMETRY, copy).await;
            loader.unwrap().unwrap().load_pages(LoadScope::All).await.unwrap();
        });
    }
}
