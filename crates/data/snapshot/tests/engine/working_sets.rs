//! Which pages a snapshot stores for the first round of a resume, and what that costs.

use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use sandplane_lifecycle::SnapshotRef;
use sandplane_snapshot::{AccessLog, EngineConfig, UploadOptions, VmStart, count_pack_pages};
use sandplane_vm::{AccessedPages, Device, RoaringBitmap};

use crate::fixture::{Fixture, PACK_BYTES, Session, create_config, run_test};
use crate::model::{DEVICE_PAGES, PAGE_BYTES};
use crate::store::{Fault, Method};

const SLACK_PAGES: u64 = 8;

fn create_small_config() -> EngineConfig {
    EngineConfig {
        working_set_bytes: 4 * PACK_BYTES,
        working_set_slack_bytes: SLACK_PAGES as u32 * PAGE_BYTES as u32,
        ..create_config()
    }
}

/// A session whose memory is full, and the log of its current VM.
struct Sandbox {
    fixture: Fixture,
    session: Session,
    log: AccessLog,
}

impl Sandbox {
    fn create(fixture: &Fixture) -> Self {
        Self::with_config(fixture, create_small_config())
    }

    fn with_config(fixture: &Fixture, config: EngineConfig) -> Self {
        let fixture = fixture.restart_engine(config);
        let log = AccessLog::new(VmStart::Created);
        Self { fixture, session: Session::with_packs("alice", 32), log }
    }

    fn add_sample(&mut self, read: RoaringBitmap, written: RoaringBitmap) {
        let [read, written] = [read, written].map(|pages| [pages, RoaringBitmap::new()]);
        let sample = AccessedPages { read, written, ..AccessedPages::default() };
        self.log.add_sample(sample, &create_small_config(), PAGE_BYTES as u32);
    }

    fn read(&mut self, pages: &RoaringBitmap) {
        self.add_sample(pages.clone(), RoaringBitmap::new());
    }

    fn write(&mut self, page: u32) {
        self.session.vm.write(Device::Memory, page..page + 1, self.session.last_id.sequence + 2);
        self.add_sample(RoaringBitmap::new(), RoaringBitmap::from([page]));
    }

    fn resume(&mut self, first_answer: &RoaringBitmap) {
        self.session.last_id.vm = self.session.last_id.vm.next();
        self.log = AccessLog::new(VmStart::Resumed);
        self.read(first_answer);
        self.log.complete_first_answer();
    }

    async fn save(&mut self) -> SnapshotRef {
        let options = UploadOptions { working_set: self.log.create_hint(), ..Default::default() };
        let request = self.session.create_request(true);
        let snapshot = self.fixture.engine.upload_with_options(request, options).await.unwrap();
        self.session.record_snapshot(snapshot.clone());
        self.fixture.collect_garbage(&self.session).await;
        self.fixture.check_restore(&snapshot, &self.session.vm).await.unwrap();
        snapshot
    }

    /// Asserts that the packs that a resume fetches first hold the current contents of `pages`.
    /// Returns the number of those packs, and of all their pages.
    fn check_working_set(&self, pages: &RoaringBitmap) -> (usize, u64) {
        let store = &self.fixture.store;
        let locations = &self.session.saved.as_ref().unwrap().manifest.working_set;
        let packs: Vec<Bytes> = (locations.iter())
            .map(|it| store.find_keys(&hex::encode(it.id), ".pack").remove(0))
            .map(|key| store.objects.lock()[&key].clone())
            .collect();
        for page in pages {
            // The model's pages do not compress, so a frame holds them verbatim.
            let data = &self.session.vm.contents[&(Device::Memory, page)];
            let is_held = packs.iter().any(|pack| pack.windows(PAGE_BYTES).any(|it| it == data));
            assert!(is_held, "page {page} is not in a working-set pack");
        }
        (packs.len(), packs.iter().map(|pack| count_pack_pages(pack).unwrap()).sum())
    }

    fn get_copied_bytes(&self) -> u64 {
        self.fixture.engine.stats().compacted_bytes
    }
}

fn create_scattered_pages() -> RoaringBitmap {
    (0..DEVICE_PAGES).step_by(16).collect()
}

#[test]
fn first_resume_is_predicted_from_the_last_reads_however_much_was_written() {
    run_test(0, async |fixture| {
        let mut sandbox = Sandbox::create(&fixture);
        let read_pages = (0..DEVICE_PAGES).step_by(40).collect();
        sandbox.read(&read_pages);
        (0..DEVICE_PAGES).for_each(|page| sandbox.write(page));
        sandbox.save().await;
        let expected = read_pages | RoaringBitmap::from([DEVICE_PAGES - 1]);
        let (_, page_count) = sandbox.check_working_set(&expected);
        assert!(page_count <= expected.len() + SLACK_PAGES, "{page_count} pages");
        assert_eq!(sandbox.get_copied_bytes(), 0);
    });
}

#[test]
fn first_answer_and_last_write_are_stored_together_and_copied_once() {
    run_test(0, async |fixture| {
        let mut sandbox = Sandbox::create(&fixture);
        sandbox.save().await;
        let first_answer = create_scattered_pages();
        for last_write in [1, 2, 3] {
            sandbox.resume(&first_answer);
            sandbox.read(&(100..400).collect());
            sandbox.write(last_write + 500);
            sandbox.save().await;
            let expected = &first_answer | RoaringBitmap::from([last_write + 500]);
            assert!(sandbox.check_working_set(&expected).1 <= 64 + SLACK_PAGES);
            assert_eq!(sandbox.get_copied_bytes(), 64 * PAGE_BYTES as u64);
        }
    });
}

#[test]
fn working_set_is_copied_only_after_a_backlog_of_uploads_has_ended() {
    for (slow_put_count, has_backlog) in [(1, false), (2, true)] {
        run_test(0, async |fixture| {
            let mut sandbox = Sandbox::create(&fixture);
            sandbox.write(500);
            sandbox.save().await;
            sandbox.write(500);
            sandbox.save().await;
            let delay = Fault::Delay(Duration::from_secs(2));
            fixture.store.set_faults(move |method, _| (method == Method::Put).then_some(delay));
            for _ in 0..slow_put_count {
                sandbox.write(500);
                sandbox.save().await;
            }
            fixture.store.clear_faults();
            let (first_answer, previous_bytes) =
                (create_scattered_pages(), sandbox.get_copied_bytes());
            sandbox.resume(&first_answer);
            sandbox.save().await;
            assert_eq!(sandbox.get_copied_bytes() == previous_bytes, has_backlog);
            fixture.runtime.sleep(Duration::from_secs(30)).await;
            sandbox.save().await;
            sandbox.check_working_set(&first_answer);
        });
    }
}

#[test]
fn prediction_survives_a_delayed_request_an_unused_resume_and_an_agent_restart() {
    run_test(0, async |fixture| {
        let mut sandbox = Sandbox::create(&fixture);
        sandbox.save().await;
        let pages = create_scattered_pages();
        sandbox.resume(&pages);
        let expected = sandbox.save().await.manifest.working_set;
        assert_eq!(sandbox.check_working_set(&pages), (2, 64));

        sandbox.resume(&RoaringBitmap::from([0]));
        sandbox.read(&pages);
        assert_eq!(sandbox.save().await.manifest.working_set, expected);
        for start in [VmStart::Resumed, VmStart::Adopted] {
            sandbox.log = AccessLog::new(start);
            assert_eq!(sandbox.save().await.manifest.working_set, expected, "{start:?}");
        }
    });
}

#[test]
fn first_answer_beyond_the_limit_is_predicted_once_it_repeats() {
    run_test(0, async |fixture| {
        let mut sandbox = Sandbox::create(&fixture);
        sandbox.save().await;
        let first_answer = (0..DEVICE_PAGES).step_by(3).collect();
        sandbox.resume(&first_answer);
        sandbox.write(1022);
        // A checkpoint is not a second observation.
        for _ in 0..2 {
            sandbox.save().await;
            let expected = first_answer.iter().take(128).chain([1022]).collect();
            assert!(sandbox.check_working_set(&expected).1 <= 129 * 5 / 4);
        }
        sandbox.resume(&first_answer);
        sandbox.save().await;
        sandbox.check_working_set(&first_answer);
    });
}

#[test]
fn earlier_answers_join_the_working_set_only_if_answers_recur() {
    let create_answer = |index: u32| (index..DEVICE_PAGES).step_by(32).collect::<RoaringBitmap>();
    for (indexes, expected_indexes) in [([0, 1, 2, 0], 0..3), ([0, 1, 2, 3], 3..4)] {
        run_test(0, async |fixture| {
            let mut sandbox = Sandbox::create(&fixture);
            sandbox.save().await;
            for index in indexes {
                sandbox.resume(&create_answer(index));
                sandbox.save().await;
            }
            let expected: RoaringBitmap = expected_indexes.flat_map(create_answer).collect();
            assert_eq!(sandbox.check_working_set(&expected).1, expected.len());
        });
    }
}

#[test]
fn checkpoints_without_a_first_answer_do_not_grow_the_working_set() {
    run_test(0, async |fixture| {
        let mut sandbox = Sandbox::create(&fixture);
        sandbox.save().await;
        let first_answer = create_scattered_pages();
        sandbox.resume(&first_answer);
        sandbox.save().await;
        sandbox.log = AccessLog::new(VmStart::Adopted);
        for page in (1..DEVICE_PAGES).step_by(16) {
            sandbox.write(page);
            sandbox.save().await;
            let (_, page_count) =
                sandbox.check_working_set(&(&first_answer | RoaringBitmap::from([page])));
            assert!(page_count <= 70 * 5 / 4, "{page_count} pages after the write of {page}");
        }
    });
}

#[test]
fn copies_of_a_changing_working_set_stay_within_half_of_the_saved_pages() {
    run_test(0, async |fixture| {
        let mut sandbox = Sandbox::create(&fixture);
        sandbox.save().await;
        let mut rng = fixture.runtime.create_rng();
        for _ in 0..100 {
            sandbox.resume(&(0..64).map(|_| rng.random_range(0..DEVICE_PAGES)).collect());
            (0..20).for_each(|page| sandbox.write(page));
            sandbox.save().await;
        }
        // Without a limit, the working sets alone would copy twice the captured bytes.
        let captured_bytes = sandbox.fixture.engine.stats().captured_bytes;
        let copied_percent = sandbox.get_copied_bytes() * 100 / captured_bytes;
        assert!((40..=55).contains(&copied_percent), "{copied_percent}%");
    });
}

#[test]
fn working_set_and_manifest_stay_bounded_over_200_evictions() {
    // The manifest grows from 3.4 KB at the second eviction to at most 13.6 KB. Its access history
    // adds 2 bytes for each of 64 + 124 pages in 4 periods.
    const MAX_MANIFEST_BYTES: u64 = 14_000 + 2 * (64 + 124) * 4;
    // The changing working set is as large as the writes, so the default `copy_percent` cannot keep
    // it in its own packs. That case bounds only the manifest.
    let default_percent = EngineConfig::default().copy_percent;
    for (change_share, copy_percent, is_copied) in
        [(0.0, default_percent, true), (0.2, 200, true), (0.2, default_percent, false)]
    {
        run_test(0, async |fixture| {
            let mut rng = fixture.runtime.create_rng();
            let config = EngineConfig { copy_percent, ..create_small_config() };
            let mut sandbox = Sandbox::with_config(&fixture, config);
            sandbox.save().await;
            let mut first_answer: Vec<u32> = create_scattered_pages().iter().collect();
            let mut manifest_lengths = Vec::new();
            for eviction in 2..=200 {
                for page in first_answer.iter_mut() {
                    if rng.random_bool(change_share) {
                        *page = rng.random_range(0..DEVICE_PAGES);
                    }
                }
                let mut pages = first_answer.iter().collect();
                sandbox.resume(&pages);
                let writes: Vec<u32> = (0..60).map(|_| rng.random_range(0..DEVICE_PAGES)).collect();
                writes.iter().for_each(|page| sandbox.write(*page));
                pages.insert(writes[59]);
                let manifest_length = sandbox.save().await.manifest.length;
                assert!(
                    manifest_length <= MAX_MANIFEST_BYTES,
                    "the manifest has {manifest_length} bytes at eviction {eviction}"
                );
                manifest_lengths.push(manifest_length);
                if !is_copied {
                    continue;
                }
                let (pack_count, page_count) = sandbox.check_working_set(&pages);
                // At most 64 pages of the first answer and 6 last writes are needed.
                assert!(pack_count <= 6, "{pack_count} packs at eviction {eviction}");
                assert!(page_count <= 70 * 5 / 4, "{page_count} pages at eviction {eviction}");
            }
            // Scattered writes lengthen the manifest until compaction balances them.
            let [earlier, later] =
                [50..100, 149..199].map(|range| manifest_lengths[range].iter().sum::<u64>());
            assert!(
                later * 10 <= earlier * 12,
                "the manifests grew from {earlier} to {later} bytes"
            );
        });
    }
}

#[test]
fn reads_of_zero_pages_do_not_enlarge_the_manifest() {
    run_test(0, async |fixture| {
        let mut sandbox = Sandbox::create(&fixture);
        sandbox.session = Session::with_packs("alice", 1);
        let mut lengths = Vec::new();
        for zero_pages in [RoaringBitmap::new(), (64..DEVICE_PAGES).step_by(2).collect()] {
            sandbox.session.saved = None;
            sandbox.session.vm.write(Device::Memory, 0..32, 1);
            sandbox.read(&(zero_pages | RoaringBitmap::from([0])));
            lengths.push(sandbox.save().await.manifest.length);
        }
        assert_eq!(lengths[0], lengths[1]);
    });
}
