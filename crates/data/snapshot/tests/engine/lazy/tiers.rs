//! The order in which the background load installs pages.

use sandplane_snapshot::WorkingSetHint;

use super::*;

fn in_memory(pages: impl IntoIterator<Item = u32>) -> [RoaringBitmap; 2] {
    [pages.into_iter().collect(), RoaringBitmap::new()]
}

impl LazyFixture {
    /// Saves a new VM whose first answer read `first_answer`, and that then wrote `written`.
    async fn save_period(&mut self, first_answer: &[u32], written: std::ops::Range<u32>) {
        let session = &mut self.session;
        session.last_id.vm = session.last_id.vm.next();
        session.vm.write(Device::Memory, written.clone(), session.last_id.vm.0 + 10);
        let working_set = WorkingSetHint {
            first_answer: in_memory(first_answer.iter().copied()),
            read_pages: in_memory(first_answer.iter().copied()),
            written_pages: in_memory(written),
            ..WorkingSetHint::default()
        };
        let options = UploadOptions { working_set, ..UploadOptions::default() };
        let upload = self.fixture.engine.upload_with_options(session.create_request(true), options);
        session.record_snapshot(upload.await.unwrap());
    }

    /// Returns the pages in the order of their installs, with one read at a time.
    async fn list_installs(&self, range_bytes: u32) -> Vec<(Device, u32)> {
        let config = EngineConfig {
            prefetch_concurrency: 1,
            range_bytes,
            urgent_batch_bytes: range_bytes,
            install_chunk_bytes: range_bytes,
            ..create_config()
        };
        let (pager, loader) =
            self.restore_lazily(&self.fixture.restart_engine(config).engine).await;
        loader.load_pages(LoadScope::Session).await.unwrap();
        assert!(pager.check_contents(&self.session)[0].is_empty());
        pager.installs.lock().clone()
    }
}

/// Asserts that every page of each of `groups` precedes every page of the next in `installs`.
fn assert_order(installs: &[(Device, u32)], groups: &[(Device, std::ops::Range<u32>)]) {
    let find_indexes = |(device, pages): &(Device, std::ops::Range<u32>)| {
        let find_index = |page| installs.iter().position(|it| *it == (*device, page)).unwrap();
        pages.clone().map(find_index).collect::<Vec<_>>()
    };
    for pair in groups.windows(2) {
        let (earlier, later) = (find_indexes(&pair[0]), find_indexes(&pair[1]));
        assert!(earlier.iter().max() < later.iter().min(), "{pair:?}");
    }
}

#[test]
fn pages_load_by_their_last_use_and_memory_before_disk() {
    use Device::{Disk, Memory};
    run_lazy_test(async |mut host| {
        host.session.vm.write(Memory, 256..1000, 3);
        host.session.vm.write(Disk, 300..400, 3);
        host.fixture.save_session(&mut host.session, true).await;
        host.save_period(&[], 900..932).await;
        host.save_period(&[700], 800..832).await;
        host.save_period(&[], 500..532).await;
        host.save_period(&[], 600..632).await;
        host.save_period(&[5], 300..332).await;
        // Packs are as new as their last write, so only the history puts the fifth period last.
        host.session.vm.write(Disk, 400..432, 4);
        host.session.vm.write(Memory, 960..992, 4);
        host.fixture.save_session(&mut host.session, true).await;
        let memory_groups = [5..6, 300..332, 700..701, 600..632, 500..532, 800..832, 900..992];
        let mut groups = Vec::from(memory_groups.map(|pages| (Memory, pages)));
        groups.push((Disk, 400..432));
        assert_order(&host.list_installs(PAGE_BYTES as u32).await, &groups);
    });
}

#[test]
fn memory_that_costs_less_than_a_round_trip_is_requested_at_once() {
    run_lazy_test(async |mut host| {
        host.save_period(&[5], 0..0).await;
        let mut round_counts = Vec::new();
        for range_bytes in [PACK_BYTES, PAGE_BYTES as u32] {
            let mut config = EngineConfig {
                prefetch_concurrency: 1,
                range_bytes,
                urgent_batch_bytes: range_bytes,
                install_chunk_bytes: range_bytes,
                ..create_config()
            };
            config.restore_buffer_bytes = 64 * PACK_BYTES;
            let (pager, loader) =
                host.restore_lazily(&host.fixture.restart_engine(config).engine).await;
            let (runtime, started_at) = (&host.fixture.runtime, host.fixture.runtime.now());
            let wait_for_memory = async {
                while !pager.missing.lock().pages[0].is_empty() {
                    runtime.sleep(LATENCY / 10).await;
                }
                (runtime.now() - started_at).div_duration_f64(LATENCY) as u32
            };
            let (result, count) =
                futures::join!(loader.load_pages(LoadScope::Session), wait_for_memory);
            round_counts.push(result.map(|()| count).unwrap());
        }
        assert!(round_counts[0] == 1 && round_counts[1] > 4, "{round_counts:?}");
    });
}

#[test]
fn tiers_start_beside_the_working_set_only_after_a_misprediction() {
    for (period_count, expects_early_start) in [(1, true), (2, false)] {
        run_lazy_test(async |mut host| {
            for _ in 0..period_count {
                host.save_period(&[5], 300..332).await;
            }
            let (engine, pager) = (host.start_engine(0, 0).await, Arc::new(ModelPager::default()));
            let open = engine.open_snapshot(host.session.saved.as_ref().unwrap(), None).await;
            let (loader, install) =
                open.unwrap().start_restore(pager.clone(), GEOMETRY).await.unwrap();
            let install_later = async {
                host.fixture.runtime.sleep(LATENCY * 100).await;
                let is_missing = |page| pager.missing.lock().pages[0].contains(page);
                assert_eq!((is_missing(5), is_missing(300)), (true, !expects_early_start));
                install.await
            };
            futures::try_join!(loader.load_pages(LoadScope::Session), install_later).unwrap();
            assert!(pager.check_contents(&host.session)[0].is_empty());
        });
    }
}
