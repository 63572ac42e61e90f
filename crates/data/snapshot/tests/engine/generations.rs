//! Seeded histories of writes, uploads, interruptions, rollbacks and collection.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use sandplane_snapshot::{DeleteError, EngineConfig, UploadOptions, WorkingSetHint};
use sandplane_testpoint::{Observer, set_observer};
use sandplane_vm::{Device, VmError};

use crate::fixture::{Fixture, PACK_BYTES, Session, create_config, run_test};
use crate::model::{DEVICE_PAGES, ModelVm, PAGE_BYTES};
use crate::store::Fault;

fn inject_transient_faults(fixture: &Fixture) {
    let mut rng = fixture.runtime.create_rng();
    let probability = rng.random_range(0.0..0.4);
    fixture.store.set_faults(move |_, key| {
        let faults = [
            Fault::Delay(Duration::from_millis(rng.random_range(0..500))),
            Fault::Fail,
            Fault::LoseResponse,
            Fault::FlipBit(rng.random::<u32>() as usize),
            Fault::Truncate,
            if key.ends_with("marker") { Fault::Fail } else { Fault::HideObject },
        ];
        rng.random_bool(probability).then(|| faults[rng.random_range(0..faults.len())])
    });
}

/// Writes few distinct values, so that pages often become zero or equal to older data.
fn write_random_runs(vm: &mut ModelVm, rng: &mut ChaCha8Rng) {
    for _ in 0..rng.random_range(0..12) {
        let start = rng.random_range(0..DEVICE_PAGES) >> rng.random_range(0..3);
        let end = DEVICE_PAGES.min(start + rng.random_range(1..=64));
        vm.write(Device::ALL[rng.random_range(0..2)], start..end, rng.random_range(0..4));
    }
}

fn create_random_config(rng: &mut ChaCha8Rng) -> EngineConfig {
    EngineConfig {
        frame_bytes: rng.random_range(0..PACK_BYTES / 2),
        pack_bytes: rng.random_range(PACK_BYTES / 4..PACK_BYTES * 4),
        compression_level: rng.random_range(-1..4),
        upload_buffer_bytes: rng.random_range(0..PACK_BYTES * 16),
        working_set_bytes: rng.random_range(0..PACK_BYTES * 8),
        working_set_slack_bytes: rng.random_range(0..PACK_BYTES),
        operation_concurrency: rng.random_range(0..8),
        ..create_config()
    }
}

/// Takes each rare branch one time in ten.
struct RareBranches(RefCell<ChaCha8Rng>);

impl Observer for RareBranches {
    fn should_take_branch(&self, _: &'static str) -> bool {
        self.0.borrow_mut().random_bool(0.1)
    }

    fn record_coverage(&self, name: &'static str) {
        assert_ne!(name, "snapshot_object_corrupt", "every fault of a history is transient");
    }

    fn is_bug_enabled(&self, _: &'static str) -> bool {
        false
    }
}

async fn run_history(mut fixture: Fixture) {
    set_observer(Some(Rc::new(RareBranches(fixture.runtime.create_rng().into()))));
    let mut rng = fixture.runtime.create_rng();
    inject_transient_faults(&fixture);
    let mut session = match rng.random_bool(0.7) {
        true => fixture.create_template_session().await,
        false => Session::new("alice"),
    };
    let mut saved_vm = session.vm.clone();
    let mut delayed_deletes: Vec<String> = Vec::new();
    for _ in 0..30 {
        write_random_runs(&mut session.vm, &mut rng);
        let mut request = session.create_request(rng.random_bool(0.85));
        request.reuse_stored_packs = rng.random_bool(0.7);
        let timeout = match rng.random_bool(0.4) {
            true => Duration::from_millis(rng.random_range(0..600)),
            false => Duration::MAX,
        };
        let mut draw_pages = || {
            let mut accessed = ModelVm::default();
            if rng.random_bool(0.7) {
                write_random_runs(&mut accessed, &mut rng);
            }
            accessed.capture(true).info.pages.clone()
        };
        let working_set = WorkingSetHint {
            first_answer: draw_pages(),
            expected_pages: draw_pages(),
            last_writes: draw_pages(),
            read_pages: draw_pages(),
            written_pages: draw_pages(),
        };
        let options = UploadOptions {
            working_set,
            rewrite: (rng.random_bool(0.5) && !request.capture.info().is_incremental)
                .then(sandplane_snapshot::Rewrite::default),
            ..UploadOptions::default()
        };
        let upload = fixture.engine.upload_with_options(request, options);
        let upload = fixture.runtime.timeout(timeout, upload);
        let collection = async {
            fixture.engine.delete_objects(&delayed_deletes).await.unwrap();
            fixture.find_garbage(&session).await
        };
        let (result, garbage) = futures::join!(upload, collection);
        delayed_deletes = garbage;

        match result.map(Result::unwrap) {
            Ok(snapshot) if rng.random_bool(0.9) => {
                session.record_snapshot(snapshot);
                saved_vm = session.vm.clone();
            }
            _ if rng.random_bool(0.2) => {
                session.last_id.vm = session.last_id.vm.next();
                session.vm = saved_vm.clone();
            }
            _ => {
                session.last_id.incarnation = session.last_id.incarnation.next();
                fixture = fixture.restart_engine(create_random_config(&mut rng));
            }
        }
        if rng.random_bool(0.5) {
            fixture.collect_garbage(&session).await;
        }
        if let Some(snapshot) = session.saved.as_ref().or(session.template.as_ref()) {
            fixture.check_restore(snapshot, &saved_vm).await.unwrap();
        }
    }
    set_observer(None);
}

#[test]
fn saved_snapshot_matches_the_model_under_faults_and_collection() {
    for seed in 0..100 {
        run_test(seed, run_history);
    }
}

#[test]
fn one_seed_gives_one_history() {
    assert_eq!(run_test(1, run_history), run_test(1, run_history));
}

/// Saves 200 generations that `write_pages` changes, and checks the stored size after each.
fn check_storage_bound(write_pages: fn(&mut ModelVm, &mut ChaCha8Rng, u64)) {
    run_test(0, async |fixture| {
        let mut rng = fixture.runtime.create_rng();
        let mut session = Session::with_packs("alice", 16);
        fixture.save_session(&mut session, true).await;
        let bytes_per_page = fixture.store.sum_lengths("alice", ".pack") / (16 * 32);
        assert!(bytes_per_page < 2 * PAGE_BYTES);
        for generation in 2..202 {
            write_pages(&mut session.vm, &mut rng, generation);
            fixture.save_session(&mut session, true).await;
            fixture.collect_garbage(&session).await;
            let page_count = session.vm.contents.len();
            let stored_bytes = fixture.store.sum_lengths("alice", ".pack");
            // Short packs have more overhead for each page than the first, full ones.
            assert!(stored_bytes < page_count * bytes_per_page * 5 / 2, "{stored_bytes} bytes");
            assert!(fixture.store.find_keys("alice", ".pack").len() <= 34 + page_count / 8);
            assert_eq!(fixture.store.find_keys("alice", ".manifest").len(), 1);
        }
        assert!(fixture.engine.stats().compacted_bytes > 0);
        fixture.check_restore(session.saved.as_ref().unwrap(), &session.vm).await.unwrap();
    });
}

#[test]
fn stored_bytes_are_bounded_under_scattered_overwrites() {
    check_storage_bound(|vm, rng, generation| {
        for _ in 0..30 {
            let page = rng.random_range(0..512);
            vm.write(Device::Memory, page..page + 1, generation);
        }
    });
}

#[test]
fn vm_that_exits_at_a_clean_page_is_saved_without_compaction() {
    run_test(0, async |fixture| {
        let mut session = Session::with_packs("alice", 4);
        fixture.save_session(&mut session, true).await;
        for page in (0..128).filter(|page| page % 32 != 0) {
            session.vm.write(Device::Memory, page..page + 1, 2);
        }
        for error in
            [Some(VmError::Exited), Some(VmError::from_io("access pages", "lost page")), None]
        {
            let mut capture = session.vm.capture(true);
            Arc::get_mut(&mut capture).unwrap().clean_page_error = error.clone();
            let mut request = session.create_request(true);
            request.capture = capture;
            let snapshot = fixture.engine.upload(request).await.unwrap();
            fixture.check_restore(&snapshot, &session.vm).await.unwrap();
            assert_eq!(fixture.engine.stats().compacted_bytes == 0, error.is_some());
        }
    });
}

#[test]
fn compaction_leaves_overwritten_clean_pages_in_their_packs() {
    run_test(0, async |fixture| {
        let mut session = Session::with_packs("alice", 4);
        fixture.save_session(&mut session, true).await;
        for page in (0..128).filter(|page| page % 16 != 0) {
            session.vm.write(Device::Memory, page..page + 1, 2);
        }
        let mut capture = session.vm.capture(true);
        Arc::get_mut(&mut capture).unwrap().overwritten_memory = (0..128).step_by(32).collect();
        let mut request = session.create_request(true);
        request.capture = capture;
        let snapshot = fixture.engine.upload(request).await.unwrap();
        fixture.check_restore(&snapshot, &session.vm).await.unwrap();
        assert_ne!(fixture.engine.stats().compacted_bytes, 0);
    });
}

#[test]
fn pack_count_is_bounded_under_small_appends() {
    check_storage_bound(|vm, _, generation| {
        vm.write(Device::Disk, generation as u32..generation as u32 + 1, 1);
    });
}

#[test]
fn collection_is_confined_to_one_session() {
    run_test(0, async |fixture| {
        let mut alice = fixture.create_template_session().await;
        let mut other = Session::with_packs("alice2", 2);
        fixture.save_session(&mut alice, true).await;
        let snapshot = fixture.save_session(&mut other, true).await;
        let [manifest_key] = fixture.store.find_keys("/alice/", "").try_into().unwrap();
        let unknown_key = format!("{manifest_key}.backup");
        fixture.store.objects.lock().insert(unknown_key.clone(), "data".into());

        let [object] =
            fixture.engine.list_session_objects(&alice.name).await.unwrap().try_into().unwrap();
        assert_eq!((&object.key, object.writer), (&manifest_key, alice.last_id));
        let foreign_keys = [
            unknown_key,
            manifest_key.replace("/blue/", "/green/"),
            fixture.store.find_keys("/templates/", ".pack").remove(0),
            fixture.store.find_keys("", "marker").remove(0),
        ];
        for key in foreign_keys {
            let result = fixture.engine.delete_objects(&[manifest_key.clone(), key.clone()]).await;
            assert_eq!(result, Err(DeleteError::ForeignKey(key)));
            assert!(fixture.store.objects.lock().contains_key(&manifest_key));
        }
        fixture.engine.delete_objects(&vec![manifest_key.clone(); 2500]).await.unwrap();
        assert!(!fixture.store.objects.lock().contains_key(&manifest_key));
        fixture.check_restore(&snapshot, &other.vm).await.unwrap();
    });
}
